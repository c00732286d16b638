"""1032. If slots follow consensus, a validator that misses the votes before an epoch gives it another port is deaf for good.

Its engine enters a view when it hears a vote for it, as one does whose only network is Kestrel. The node is cut off for
one second as the epoch begins. In the control, the epoch keeps its port.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 4, "--consensus-slots", "--last-slot", 9)
    *others, mover = net.nodes
    for node in others:
        node.add(tables="[feed]\nanyone_up_to = 4")
    mover.add(f'upstreams = ["127.0.0.1:{PORT}"]')
    ports = [PORT, PORT + 1, PORT + 2, PORT + (3 if CONTROL else 50)]
    members = [pb.Validator(key=key, stake=1000, address=f"127.0.0.1:{port}") for key, port in zip(net.keys, ports, strict=True)]
    for node in net.start():
        node.call("AddEpoch", first_slot=10, last_slot=999, validators=members).must()
        node.set_cut([b""]).must()
    votes, views = mover.api.StreamVotes(pb.StreamVotesRequest(topic=1)), []
    votes.initial_metadata()

    def engine():
        for vote in votes:
            views.append(int(vote.data))
            net.open([mover], views[-1])

    spawn(engine)
    for view in range(1, 100):
        if view == 8:
            net.cut(mover)
        elif view == 13:
            net.heal(mover)
        net.open(others, view)
        for node in others:
            node.call("SendVote", topic=1, data=b"%d" % view).must()
        mover.call("SendVote", topic=1, data=b"where are you?").must()
        time.sleep(0.2)
    status = mover.status()
    return max(views) < 90, f"the others are in view 99, and the node in {max(views)}; ready: {status.ready}; {list(status.warnings)}"


run(main)
