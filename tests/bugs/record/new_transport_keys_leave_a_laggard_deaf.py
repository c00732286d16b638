"""1304. If slots follow consensus, a validator that misses the votes before an epoch replaces its peers' transport keys stays deaf.

It has that epoch. Its engine enters a view when it hears a vote for it, as in bug 1032. The node is cut off as the epoch begins.
In the control, the peers restart too, but the epoch keeps their keys.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 4, "--consensus-slots", "--last-slot", 9, "--remote-signers")
    *others, laggard = net.nodes
    keys = re.findall(r'^transport_key = "(.*)"', net.file.read_text(), re.MULTILINE)
    for node in others:
        node.add(tables="[feed]\nanyone_up_to = 4")
        if not CONTROL:
            keys[node.index] = re.search(r"[0-9a-f]{64}", kestrel("keygen", node.folder / "new.key").stdout)[0]
    laggard.add(f'upstreams = ["127.0.0.1:{PORT}"]')
    members = [
        pb.Validator(key=key, stake=1000, address=f"127.0.0.1:{PORT + n}", transport_key=bytes.fromhex(keys[n]))
        for n, key in enumerate(net.keys)
    ]
    for node in net.start():
        node.call("AddEpoch", first_slot=10, last_slot=999, validators=members).must()
        node.set_cut([b""]).must()
    votes, views = laggard.api.StreamVotes(pb.StreamVotesRequest(topic=1)), []
    votes.initial_metadata()

    def engine():
        for vote in votes:
            views.append(int(vote.data))
            net.open([laggard], views[-1])

    spawn(engine)
    for view in range(1, 150):
        if view == 8:
            net.cut(laggard)
        elif view == 10:
            for node in others:
                node.stop(signal.SIGTERM)
                if not CONTROL:
                    node.edit('"node.key"', '"new.key"')
                node.start().set_cut([b""]).must()
        elif view == 13:
            net.heal(laggard)
        net.open(others, view)
        for node in others:
            node.call("SendVote", topic=1, data=b"%d" % view).must()
        laggard.call("SendVote", topic=1, data=b"where are you?").must()
        time.sleep(0.2)
    must(lambda: all(node.status().ready for node in others), "the peers to be ready")
    status = laggard.status()
    return max(views) < 140, (
        f"the others are in view 149, and the node in {max(views)}; ready: {status.ready}; {list(status.warnings)}"
    )


run(main)
