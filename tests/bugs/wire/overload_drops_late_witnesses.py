"""2003. A node that reads thousands of small blocks late drops their witnesses, and blames its sound disk.

The node gets a processor only until it has emptied its socket. It is sent one shred of each of 7,200 old slots, which are of
eight leaders, and within each one's ration. With --control there are 3,200. With --shards the node has four (bug 2644).
"""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import PORT, Net, run, wait

LEADERS, COUNT = range(1, 9), 3200 if "--control" in sys.argv else 7200
AT_ONCE = 800
CONFIG = "shards = 4" if "--shards" in sys.argv else ""


def has_unread_datagrams() -> bool:
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
    return any(row[1].endswith(f":{PORT:04X}") and not row[4].endswith(":00000000") for row in rows)


def main() -> tuple[bool, str]:
    net = Net([10] * 9, played=LEADERS, leaders=LEADERS, slots_per_leader=1, lead_in=-3000, config=lambda _: CONFIG).start()
    (node,) = net.nodes
    leaders = [net.played[LEADERS[slot % len(LEADERS)]] for slot in range(COUNT)]
    shreds = [leader.sign(slot, None, b"late")[0][:1] for slot, leader in enumerate(leaders)]
    for first in range(0, COUNT, AT_ONCE):
        node.process.send_signal(signal.SIGSTOP)
        for slot in range(first, first + AT_ONCE):
            leaders[slot].send(0, shreds[slot])
        node.process.send_signal(signal.SIGCONT)
        while has_unread_datagrams():
            pass
    assert wait(lambda: node.counters().get("signature_checks", 0) >= COUNT, 30), node.counters()
    time.sleep(2)
    unsaved = len(node.told("evidence_unsaved"))
    return unsaved > 0, f"{unsaved} evidence_unsaved events for {COUNT} late sets"


run(main)
