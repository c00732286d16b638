"""1880. The explorer's model finds a fault on a seed with lanes. With --control the seed has one lane."""

import os
import subprocess
import sys

SEED = 44_000_001 + (0 if "--control" in sys.argv else 1 << 33)

sys.exit(subprocess.run([os.environ["KESTREL"], "explore", "--seed", str(SEED)], check=False).returncode)
