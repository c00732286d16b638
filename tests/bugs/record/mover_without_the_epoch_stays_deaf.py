"""1282. A validator that lacks the epoch which changes its port hears no votes.

With --control it has that epoch.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder: Path) -> tuple[bool, str]:
    net = Cluster(folder, "--nodes", 4, "--last-slot", 9)
    *others, mover = net.nodes
    ports = [PORT, PORT + 1, PORT + 2, PORT + 50]
    members = [pb.Validator(key=key, stake=1000, address=f"127.0.0.1:{port}") for key, port in zip(net.keys, ports, strict=True)]
    for node in net.start():
        if node is not mover or CONTROL:
            node.call("AddEpoch", first_slot=10, last_slot=9999, validators=members).must()
    net.wait_for_slot(12)
    stream, heard = mover.api.StreamVotes(pb.StreamVotesRequest(topic=1)), []
    stream.initial_metadata()
    spawn(lambda: Answer(lambda: heard.append(next(stream))))
    until(lambda: others[0].call("SendVote", topic=1, data=b"vote") and heard, 30, 0.2)
    return not heard, f"the validator heard {'a vote' if heard else 'no vote in 30 s'}"


run(main)
