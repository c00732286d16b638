"""1560: a spare that has handed over signs again if its backup from $LAST_KESTREL is restored into the old files."""

import runpy
import sys

sys.argv.append("--in-place")
runpy.run_module("file_times_pass_a_restored_spare")
