"""1527: as 1521, if the spare has lost its directory of terms, and kept its data folder."""

import runpy
import sys

sys.argv.append("--lose-record")
runpy.run_module("stale_signer_undoes_giving_way")
