"""3503. A follower completes one version of a slot, and validators complete another. No node ever reports it.

The follower's honest upstream is down during the slot, and the leader feeds it. Both versions then lose.
With --control the follower also names a validator that has the other version. It is built on the rig of `record`.
"""

import json
import time

from rig import CONTROL, Net, cut_off, must, run, until


def main():
    net = Net(4, others=1, schedule="consensus", leaders=[0, 1])
    cheat, one, two, upstream, follower = net.nodes
    for it in cheat, one, upstream:
        it.tables = "[feed]\nanyone_up_to = 1"
    follower.top = "upstreams = " + json.dumps([it.address for it in [cheat, upstream] + [one] * CONTROL])
    net.start([cheat, follower])
    must(lambda: follower.status().feed.upstream_key == cheat.key, "a feed")
    fed = net.lead(cheat, 2, data=b"for the follower")
    must(lambda: follower.read("GetBlock", id=fed), "the follower's version")
    cut_off(follower)  # Only because an honest program plays the leader, and would itself show the versions.
    net.start([cheat.kill().wipe(), one, two])
    sent = net.lead(cheat, 2, data=b"for the validators", at=[cheat, one, two])
    must(lambda: one.read("GetBlock", id=sent) and two.read("GetBlock", id=sent), "the validators' version")
    cheat.kill()
    final = b""
    for slot in 3, 5, 51:
        final = net.lead(one, slot, final, at=[one, two])
    one.root(final), two.root(final)
    follower.set_cut([final]).must()
    time.sleep(6)

    upstream.start().root(final)
    time.sleep(5)
    cut_off()
    follower.root(final)

    def proofs():
        return [len(it.read("ListProofs").must()) for it in (one, two, upstream, follower)]

    until(lambda: all(proofs()), 35)
    return not all(proofs()), f"the four honest nodes have {proofs()} proofs"


run(main)
