"""`kestrel cluster` says PASSED and "6 on time", with no allowance, although no node had any block within 1 s of its last byte.

Needs 2 cores, and the rig of cases/limits. Each block takes over 0.55 s to leave its leader, and 0.5 s more to arrive.
The verdict allows a second for each. In the control the links are fast.
"""

from rig import CONTROL, cluster, main

SCENARIO = f"""
slots = 6
slot_ms = 1500
settle_s = 1
validators.count = 6
blocks = {{ size = "1MB", feed = "burst" }}
network = {{ latency = "450ms", link_mbit = {1000 if CONTROL else 42} }}
"""


def test():
    run, report, _ = cluster(SCENARIO)
    share = report["within_1s_share"]
    return run.returncode == 0 and share < 0.5, f"{share:.0%} of the pairs came within 1 s of the last byte; {run.stdout.splitlines()[-1]}"


main(test)
