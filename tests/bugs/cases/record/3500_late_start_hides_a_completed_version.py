"""3500. Two full nodes complete two versions of a slot. One then joins late, and no node ever reports the equivocation.

With --control that node names the same block with SetRoot in place of StartFrom. It is built on the rig of `record`.
"""

import time

from rig import CONTROL, Net, cut_off, must, pb, run, until


def main():
    net = Net(4, schedule="consensus", leaders=[0, 1])
    cheat, peer, joiner, other = net.nodes
    net.start([cheat, peer])
    parent = net.lead(peer, 1)
    cut_off(peer)
    cheat.kill().wipe()
    joiner.top = other.top = "await_start = true"
    joiner.start()
    lost = net.lead(net.start([cheat])[0], 4, parent, b"one", at=[cheat, joiner])
    must(lambda: joiner.read("GetBlock", id=lost), "the first version")
    cut_off(joiner)
    net.start([cheat.kill().wipe()])
    final = net.lead(cheat, 4, parent, b"two", at=[cheat, peer])
    must(lambda: peer.read("GetBlock", id=final), "the second version")
    cheat.kill()
    for slot in 5, 7, 9:
        final = net.lead(peer, slot, final, at=[peer])
    peer.root(final)
    start = pb.BlockRef(id=final)
    other.start().call("StartFrom", block=start).must()
    other.root(final)
    cut_off(peer)  # So the joiner has its start, from a node with neither version, before it hears the peer again.
    if CONTROL:
        joiner.set_cut([final]).must()
    else:
        joiner.call("StartFrom", block=start).must()
    must(lambda: joiner.read("GetBlock", id=final), "the final block")
    time.sleep(6)  # The partition outlasts the slot.
    cut_off()
    joiner.root(final)

    def proofs():
        return [len(it.read("ListProofs").must()) for it in (peer, joiner, other)]

    until(lambda: all(proofs()), 30)
    held = bool(joiner.read("GetBlock", id=lost))
    return not all(proofs()), f"the three honest nodes have {proofs()} proofs; the joiner still gives its version: {held}"


run(main)
