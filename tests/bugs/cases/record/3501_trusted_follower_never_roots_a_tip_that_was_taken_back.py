"""3501. A follower with a trusted upstream is ready and current for good, without any final block of a quiet lane.

While it catches up, its client names the last cut that it knows, as it is told to after every start.
With --control that call lacks `last`. It is built on the rig of `record`.
"""

import json
import os
import time

from rig import CONTROL, Net, must, pb, run


def main():
    net = Net(2, others=1, schedule="consensus", lanes=2)
    leader, peer, follower = net.nodes
    leader.tables = "[feed]\nanyone_up_to = 1"
    net.start([leader, peer])
    follower.top = "trusted_upstreams = " + json.dumps([f"{leader.key.hex()}@{leader.address}"])
    follower.start()
    tips = [net.lead(leader, 1 + lane, lane=lane, at=[leader, peer]) for lane in (0, 1)]
    known = list(tips)
    leader.root(*tips)
    must(lambda: [it.root.id for it in follower.status().lanes] == tips, "the follower")
    follower.kill()
    for slot in range(3, 60):
        tips[slot % 2] = net.lead(leader, slot, tips[slot % 2], os.urandom(2_000_000), slot % 2)
    leader.root(*tips)

    leader.process.send_signal(19)  # A short pause, so that the follower is first seen before it has heard of a root.
    follower.start()
    leader.process.send_signal(18)
    must(lambda: follower.status().not_ready == pb.NOT_READY_BEHIND, "the upstream's root")
    rooted = [it.root.id for it in follower.status().lanes]
    follower.set_cut(known, last=not CONTROL).must()
    print("the follower had rooted more before the call:", rooted != known)
    time.sleep(2)
    print("refusal:", follower.status().feed.refusal)
    for slot in range(60, 90):  # Lane 0 is now quiet.
        tips[1] = net.lead(leader, slot, tips[1], lane=1, at=[leader, peer])
        leader.root(*tips)
        time.sleep(0.4)
    status = follower.status()
    own, true = ([it.root.slot for it in node.status().lanes] for node in (follower, leader))
    verdict = f"ready: {status.ready}, current: {status.current}, roots {own} of {true}, refusal {status.feed.refusal!r}"
    return status.current and own[0] != true[0], verdict


run(main)
