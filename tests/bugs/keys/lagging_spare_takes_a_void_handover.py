"""1524: a spare that has missed a term still becomes the validator unasked, beside a forced host."""

import runpy
import sys

sys.argv.append("--behind")
runpy.run_module("signer_completes_a_void_handover")
