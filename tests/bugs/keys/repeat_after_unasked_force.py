"""893: an interrupted handover is run again after a `take-over --force` of which neither host has heard."""

import runpy
import sys

sys.argv.append("--without-asking")
runpy.run_module("owed_answer_after_force")
