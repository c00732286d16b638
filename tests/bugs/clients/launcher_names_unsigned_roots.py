"""Bug 2230: `kestrel cluster` names a root before a slow leader has signed its ancestor, and blames that leader for refusing it.

Each sync takes 300 ms, and so does a leader's record of its slot. The control has fast syncs.
"""

import os
import subprocess
from pathlib import Path

from rig import CONTROL, FOLDER, kestrel, run

SCENARIO = """
slots = 12
slot_ms = 200
validators = { count = 4, stake = "equal" }
blocks = { size = "30kB", finalize_after = 0, feed = "burst" }
network = { latency = "300ms" }
"""


def main() -> str | None:
    scenario, delay, shim = (FOLDER / name for name in ["scenario.toml", "delay", "disk.so"])
    scenario.write_text(SCENARIO)
    delay.write_bytes(bytes(0 if CONTROL else 300))
    source = Path(__file__).parents[1] / "field/troubled_disk.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", shim, source], check=True)
    os.environ.update(LD_PRELOAD=str(shim), SYNC_DELAY=str(delay))
    ran = kestrel("cluster", "--scenario", scenario, "--data", FOLDER / "data", timeout=200)
    report = ran.stdout.decode()
    print(report)
    assert "PASSED" in report or "FAILED" in report, ran.stderr
    return next((line for line in report.splitlines() if "refused the root" in line), None)


run(main)
