"""1103: a validator stands by on a copy of the folder of another, which has failed over."""

import runpy
import sys

sys.argv.append("--later-copy")
runpy.run_module("term_of_another_validator")
