"""3505. The validators are transports, and two full nodes have no stake. One that was away never gets the other's proof.

With --control the node that holds the proof has stake. It is built on the rig of `record`.
"""

import time

from rig import CONTROL, Net, cut_off, must, pb, run, until


def main():
    net = Net(2, others=2, schedule="consensus", last_slot=9)
    cheat, validator, holder, away = net.nodes
    cheat.top = validator.top = "ledger = false"
    entries = [cheat.entry(), validator.entry(), holder.entry(stake=1000 * CONTROL), away.entry(stake=0)]

    def start(node):
        net.start([node])
        node.call("AddEpoch", pb.Epoch(first_slot=10, last_slot=10**6, validators=entries)).must()

    def proofs(node):
        return len(node.read("ListProofs").must())

    for it in net.nodes:
        start(it)
    away.kill()
    for data in b"one", b"two":
        start(cheat.kill())
        cut_off(cheat)  # Only because an honest program plays the leader, and would not sign if it saw its first version.
        block = net.lead(cheat, 10, data=data, is_cut_off=True)
        cut_off()
        holder.read("FetchBlock", id=block).must()
    must(lambda: proofs(holder), "the proof")
    time.sleep(2)

    for it in cheat, validator:  # The transports restart, and go on in a later slot.
        start(it.kill())
    start(away)
    final = net.lead(validator, 100)
    holder.root(final), away.root(final)
    away.call("OpenSlot", slot=10, leader=cheat.key).must()
    until(lambda: proofs(away), 40)
    return not proofs(away), f"the holder has {proofs(holder)} proofs, and the node that was away has {proofs(away)}"


run(main)
