"""1526. A `Publish` that waits for a hung disk does not end if the clock steps back. In the control it does not step."""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 2)
    leader, peer = net.nodes
    sh("truncate", "--size", "256M", folder / "image")
    sh("mkfs.ext4", "-q", folder / "image")
    sh("mount", "-o", "loop", folder / "image", leader.disk)
    kestrel("format", "--config", leader.config)
    leader.env = slow_clock(folder, 0)
    (leader.folder / "behind").write_bytes(bytes(8))
    for node in net.start():
        node.set_cut([b""]).must()
    leader.call("AllowSigningFrom", slot=0).must()
    events, at_peer, answers = leader.events(), peer.events(), []
    net.wait_for_slot(2)
    slot = next_turn(leader)
    net.wait_for_slot(slot, 0.1)
    began = time.time()
    spawn(lambda: answers.append(leader.publish(slot, b"", b"block", pause=0.35)))
    time.sleep(0.15)
    sh("fsfreeze", "--freeze", leader.disk)
    try:
        must(lambda: kinds(at_peer, "complete"), "the block at the peer", 5)
        if not CONTROL:
            with open(leader.folder / "behind", "r+b") as behind:
                behind.write((3600).to_bytes(8, sys.byteorder))
        has_ended = bool(until(lambda: answers, 30))
        waited, failures = time.time() - began, kinds(events, "publish_failed")
    finally:
        sh("fsfreeze", "--unfreeze", leader.disk)
    if has_ended and answers[0]:
        raise RuntimeError("the block was stored before the disk hung")
    outcome = f"ended with {answers[0]}" if has_ended else "was still open"
    return not has_ended, f"after {waited:.0f} s the call {outcome}; {len(failures)} `publish_failed` came"


run(main)
