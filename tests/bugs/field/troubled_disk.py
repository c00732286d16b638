"""Shared by two scripts: four validators carry blocks of 8 MB, and the disk of one that does not lead turns slow."""
import itertools
import os
import threading
import time
from pathlib import Path

import fieldlab as lab

SOURCE = Path(__file__).with_suffix(".c")


def counted(nodes, seconds):
    """By how much each node's counters rise meanwhile."""
    before = [node.metrics() for node in nodes]
    time.sleep(seconds)
    return [{name: value - was.get(name, 0) for name, value in node.metrics().items()} for node, was in zip(nodes, before)]


def bytes_per_block_byte(sync_ms, settle):
    """Returns the troubled node, and what it receives for each byte of the blocks: before the trouble, and during it."""
    nodes = lab.init("--nodes", 4, leaders=[0])
    leader, troubled = nodes[0], nodes[3]
    lab.sh(f"cc -shared -fPIC -O2 -o disk.so {SOURCE}; touch delay")
    troubled.env = {"LD_PRELOAD": f"{lab.WORK}/disk.so", "SYNC_DELAY": f"{lab.WORK}/delay"}
    lab.start_all(nodes)
    for node in nodes:
        lab.ok(node.call("set-root", "--none"))

    def lead():
        for _ in itertools.count():
            leader.publish(8_000_000)

    def ratio():
        sound, rises = counted([nodes[1], troubled], 6)
        assert sound["kestrel_rebuilt_sets_total"] > 300, leader.refusal
        return rises["kestrel_socket_received_bytes_total"] / (sound["kestrel_rebuilt_sets_total"] * 2**17)

    threading.Thread(target=lead, daemon=True).start()
    time.sleep(4)
    before = ratio()
    os.truncate("delay", sync_ms)
    time.sleep(settle)
    return troubled, before, ratio()
