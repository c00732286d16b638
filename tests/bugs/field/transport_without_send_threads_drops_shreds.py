"""750. A transport without send threads drops the shreds that its link does not take, and `publish` still succeeds."""

import importlib
import sys

sys.dont_write_bytecode = True
sys.argv.append("threads=0")
importlib.import_module("transport_calls_dropped_shreds_sent")
