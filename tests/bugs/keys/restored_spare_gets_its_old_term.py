"""1760: the same, if the spare's data folder comes from a backup of its own term."""

import runpy
import sys

sys.argv.append("--restore")
runpy.run_module("wiped_spare_gets_its_old_term")
