"""1301. A `Publish` that waits for a hung disk never ends once its host has handed over. The control has no handover."""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 2, "--followers", 1, "--consensus-slots")
    old, peer, spare = net.nodes
    net.make_spare(spare, old)
    sh("truncate", "--size", "256M", folder / "image")
    sh("mkfs.ext4", "-q", folder / "image")
    sh("mount", "-o", "loop", folder / "image", old.disk)
    kestrel("format", "--config", old.config)
    for node in net.start():
        node.set_cut([b""]).must()
    old.call("AllowSigningFrom", slot=0).must()
    events, at_peer, answers = old.events(), peer.events(), []
    net.open(net.nodes, 1)
    began = time.time()
    spawn(lambda: answers.append(old.publish(1, b"", b"block", pause=1)))
    time.sleep(0.5)
    sh("fsfreeze", "--freeze", old.disk)
    try:
        must(lambda: kinds(at_peer, "complete"), "the block at the peer", 5)
        if not CONTROL:
            kestrel("take-over", "--config", spare.config, "--from", old.config, "--wait", 5)
        has_ended = bool(until(lambda: answers, 30))
        waited, failures = time.time() - began, kinds(events, "publish_failed")
    finally:
        sh("fsfreeze", "--unfreeze", old.disk)
    if has_ended and answers[0]:
        raise RuntimeError("the block was stored before the disk hung")
    outcome = f"ended with {answers[0]}" if has_ended else "was still open"
    return not has_ended, f"after {waited:.0f} s the call {outcome}; {len(failures)} `publish_failed` came"


run(main)
