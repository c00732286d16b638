"""Runs plain `kestrel node` processes, does things to them, and records what they say."""

import os
import time
from pathlib import Path

REPOSITORY = Path(__file__).parents[3]
KESTREL = os.environ.get("KESTREL", str(REPOSITORY / "target/release/kestrel"))
CORES = len(os.sched_getaffinity(0))
# How long anything may take that has no promised time, or whose time is judged apart.
PATIENCE = 60


def wait_for(condition, what):
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited {PATIENCE} s for {what}"
        time.sleep(0.02)
    return result


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))
