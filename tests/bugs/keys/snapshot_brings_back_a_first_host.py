"""1562: a first host signs beside its successor, once it has gone back to a snapshot."""

import runpy
import sys

sys.argv.append("--host")
runpy.run_module("snapshot_brings_back_the_right_to_sign")
