"""1234. A subscriber that resumes at a wiped node before its start is held gets a gap in its roots, and no error.

With --control it resumes once the start is held, and is told OUT_OF_RANGE.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder: Path) -> tuple[bool, str]:
    net = Cluster(folder, "--nodes", 2, "--consensus-slots")
    leader, node = net.start()
    leader.call("AllowSigningFrom", slot=0).must()
    chain, events = [b""], node.events(from_slot=0)

    def grow(nodes: list[Node], count: int) -> None:
        for _ in range(count):
            net.open(nodes, len(chain))
            chain.append(leader.publish(len(chain), chain[-1], b"block").must())
            for each in nodes:
                each.set_cut(chain[-1:]).must()

    grow([leader, node], 5)
    must(lambda: len(kinds(events, "rooted")) == 5, "the first roots")
    node.stop()
    grow([leader], 15)
    node.wipe()
    net.cut(node)
    node.start()
    node.call("StartFrom", block=pb.BlockRef(id=chain[20])).must()
    if CONTROL:
        net.heal(node)
        must(lambda: node.status().root.slot == 20, "the start")
    stream = node.api.Subscribe(pb.SubscribeRequest(from_slot=5), 8)
    stream.initial_metadata()
    net.heal(node)
    grow([leader, node], 3)
    answer = Answer(lambda: events.extend(stream))
    roots = [it.slot for it in kinds(events, "rooted")]
    return roots != list(range(1, len(roots) + 1)), f"the streams have the roots {roots}, and end with {answer}"


run(main)
