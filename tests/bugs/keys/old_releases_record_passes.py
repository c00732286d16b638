"""895: a signer's backup that was made under $LAST_KESTREL, and is restored without its times, passes for the latest."""

import runpy
import sys

sys.argv.append("--old-backup")
runpy.run_module("restored_record_passes")
