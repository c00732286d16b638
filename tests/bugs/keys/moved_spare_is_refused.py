"""1528: as 1349, if the spare's files were moved to another disk before the validator died."""

import runpy
import sys

sys.argv.append("--move")
runpy.run_module("forced_term_is_too_low")
