"""1206. Among peers of $LAST_KESTREL, `--now` ignores those that contradict a slow clock, and a slot is signed twice.

All three peers' clocks are right, but one was set forward after its node started. In the control none was.
"""

import os
import struct
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
import rig


def main(folder: Path) -> tuple[bool, str]:
    new, rig.KESTREL = rig.KESTREL, os.environ["LAST_KESTREL"]
    net = rig.Cluster(folder, "--nodes", 4)
    net.file.write_text(f"leaders = {[net.keys[0].hex()]}\n" + net.file.read_text())
    node, stepped, peer, _ = net.nodes
    stepped.env = rig.slow_clock(folder, 20)
    (stepped.folder / "behind").write_bytes(struct.pack("l", 0 if rig.CONTROL else 60))
    net.start(1, 2, 3)
    with open(stepped.folder / "behind", "r+b") as file:
        file.write(bytes(8))
    rig.KESTREL = new
    node.start().call("AllowSigningFrom", slot=0).must()
    net.wait_for_slot(slot := 55)
    node.publish(slot, b"", b"first").must()
    node.stop()
    node.wipe()
    node.env = stepped.env
    node.start().set_cut([b""]).must()
    print(rig.kestrel("allow-signing", "--now", "--config", node.config, check=False).stdout.strip())
    net.wait_for_slot(slot, early=-20)
    second = node.publish(slot, b"", b"second")
    time.sleep(3)
    return bool(second), f"the second Publish of slot {slot}: {second}; a peer has {len(peer.proofs())} proofs"


rig.run(main)
