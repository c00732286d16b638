"""1302. A confirmed proof of a skipped slot turns unconfirmed, once a fixed set has been given an end and is forgotten.

In the control the validator file has its end from the start.
"""

import sys

sys.dont_write_bytecode = True
from rig import *

LAST_SLOT = 149


def main(folder):
    end = ["--last-slot", LAST_SLOT] if CONTROL else []
    net = Cluster(folder, "--nodes", 2, "--followers", 1, "--slot-ms", 100, *end)
    cheat, node, twin = net.nodes
    shutil.copy(cheat.folder / "node.key", twin.folder / "node.key")
    net.rules("twins", *(f"udp sport {PORT + a} udp dport {PORT + b} drop" for a, b in ((0, 2), (2, 0))))
    for each in net.start():
        each.set_cut([b""]).must()
        each.call("AllowSigningFrom", slot=0).must()
    told = node.events()
    slot = next_turn(cheat, 3)
    net.wait_for_slot(slot, 0.1)
    for thread in [spawn(each.publish, slot, b"", b"version %d" % each.index) for each in (cheat, twin)]:
        thread.join()
    must(lambda: kinds(told, "equivocation"), "the proof", 5)
    if net.slot() >= LAST_SLOT:
        raise RuntimeError("the end is no longer in the future")

    # The set is changed as docs/integration.md says.
    for each in net.nodes:
        each.stop(signal.SIGTERM)
    if not CONTROL:
        net.file.write_text(f"last_slot = {LAST_SLOT}\n{net.file.read_text()}")
    node.start().set_cut([b""]).must()
    node.call("AllowSigningFrom", slot=0).must()
    members = [pb.Validator(key=net.keys[1], stake=1000, address=f"127.0.0.1:{PORT + 1}")]
    for first in range(LAST_SLOT + 1, LAST_SLOT + 200):
        node.call("AddEpoch", first_slot=first, last_slot=first, validators=members).must()
    net.wait_for_slot(LAST_SLOT + 70)
    node.set_cut([node.publish(next_turn(node), b"", b"final").must()]).must()
    must(lambda: node.status().epochs[0] > 0, "the first epoch to be forgotten")

    replay = node.events(from_slot=0)
    must(lambda: kinds(replay, "rooted"), "the replay")
    listed = [proof.leader_confirmed for proof in node.proofs()]
    replayed = [kind for kind in ("equivocation", "unconfirmed_proof") if kinds(replay, kind)]
    return listed != [True] or replayed != ["equivocation"], (
        f"slot {slot} was told as `equivocation`; now `leader_confirmed` is {listed}, and a replay has {replayed}"
    )


run(main)
