"""1561: a node signs with a key on a read-only mount, its record is lost, and a later signer signs the same slot."""

import runpy
import sys

sys.argv.append("--read-only")
runpy.run_module("node_leaves_a_used_key_marked_new")
