"""1525: a signer grants a repeated handover, although a host that signs by itself has been forced since."""

import runpy
import sys

sys.argv.append("--repeat")
runpy.run_module("signer_completes_a_void_handover")
