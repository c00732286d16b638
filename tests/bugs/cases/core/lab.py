"""Loads the project's rig (tests/bugs/wire/rig.py), which moves the script into namespaces of its own."""

import os
import sys

sys.dont_write_bytecode = True
sys.argv[0] = os.path.abspath(sys.argv[0])
if not os.environ.get("PROJECT") or not os.environ.get("KESTREL"):
    print("HARNESS FAILED: set $PROJECT and $KESTREL")
    sys.exit(2)
os.environ["KESTREL"] = os.path.abspath(os.environ["KESTREL"])
os.environ["PROJECT"] = os.path.abspath(os.environ["PROJECT"])
os.chdir(os.environ["PROJECT"])
sys.path.insert(0, os.path.join(os.environ["PROJECT"], "tests/bugs/wire"))
from rig import *

CONTROL = "--control" in sys.argv
