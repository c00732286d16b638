"""1562: a first host signs beside its successor, once it is restored from a backup."""

import runpy
import sys

sys.argv.append("--backup")
runpy.run_module("snapshot_brings_back_the_right_to_sign")
