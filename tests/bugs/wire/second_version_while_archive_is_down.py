"""930. A second version of an archived block, which comes while the archive is down, is never reported.

Every node is sent all shreds of version B during an outage of 3 s. No proof and no `evidence_unsaved` follow.
With --control the outage ends before B comes.
"""

import sys

sys.dont_write_bytecode = True
from rig import *

CONTROL = "--control" in sys.argv


def main():
    history = '[history]\narchive = "archive"\nlocal_limit_bytes = 2000000'
    net = Net([10] * 4, played=[3], leaders=[3] * 20 + [0] * 400, slot_ms=50, lead_in=2.5,
              max_block_bytes=200_000, config=lambda n: history)
    for node in net.nodes:
        (node.folder / "archive").mkdir()
        subprocess.run([KESTREL, "archive", "init", node.folder / "archive"], check=True, capture_output=True)
    net.start()
    cheat = net.played[3]
    a, b = (cheat.sign(5, None, data) for data in (b"version A", b"version B"))

    def root(block):
        each(net.nodes, lambda node: node.set_root([block]))
        return block

    def send(sets):
        for node in net.nodes:
            cheat.send(node.index, sets[0])

    cheat.serve(a)
    sleep_until(net.start_of(5))
    send(a)
    parent = root(id_of(a))
    assert wait(lambda: all(node.has(parent, "rooted") for node in net.nodes), 20), "A is not rooted"
    for _ in range(40):
        sleep_until(net.start_of(slot := max(20, net.slot() + 1)))
        parent = root(net.nodes[0].publish(slot, parent, os.urandom(190_000)))
    time.sleep(8)
    assert all(node.status().archive.local_bytes < 2_500_000 for node in net.nodes), "A has not moved"
    for node in net.nodes:
        (node.folder / "archive").rename(node.folder / "away")
    if not CONTROL:
        send(b)
    time.sleep(3)
    for node in net.nodes:
        (node.folder / "away").rename(node.folder / "archive")
    if CONTROL:
        send(b)
    if wait(lambda: all(node.told("equivocation", 5) for node in net.nodes), 40):
        return False, "every node reported the equivocation"
    unsaved = sum(bool(node.told("evidence_unsaved")) for node in net.nodes)
    return True, f"every node got both versions; proofs after 40 s: {[len(it.proofs()) for it in net.nodes]}, evidence_unsaved: {unsaved}"


run(main)
