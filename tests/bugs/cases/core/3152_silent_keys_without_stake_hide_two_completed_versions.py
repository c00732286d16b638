"""Silent members without stake keep two completed versions of a slot from meeting.

Four honest nodes have 98% of the stake, and no packet between them is lost. In each of 20 slots a leader gives
version A to nodes 0 and 1, and version B to nodes 2 and 3. All complete. The chain goes on beside these forks.
The epoch also lists 1,995 keys without stake, which never answer ($CROWD sets their number).
With --control they are not listed.
"""

from lab import *

CROWD, SLOTS, PATIENCE = 0 if CONTROL else int(os.environ.get("CROWD", 1995)), 20, 90


def main():
    net = Net([100, 100, 100, 100, 8], played=[4], leaders=[4], link_mbit=1000, lead_in=3)
    with open(net.folder / "validators.toml", "a") as file:
        for nth in range(CROWD):
            key = bytes(SigningKey.generate().verify_key).hex()
            file.write(f'[[validator]]\nkey = "{key}"\nstake = 0\naddress = "127.0.0.1:{30000 + nth}"\nlink_mbit = 1000\n')
    net.start()
    cheat, tip, first = net.played[4], None, max(net.slot(), 0) + 3
    slots = range(first, first + 2 * SLOTS, 2)

    def give(sets, nodes):
        cheat.serve(sets)
        for node in nodes:
            cheat.send(node.index, sets[0][:3])
        assert wait(lambda: all(node.has(id_of(sets)) for node in nodes), 5), "a block did not complete"

    for slot in slots:
        sleep_until(net.start_of(slot))
        # The next slot's block comes first, so that neither version is ever a node's tip.
        later = cheat.sign(slot + 1, tip, b"the chain")
        give(later, net.nodes)
        each([(cheat.sign(slot, tip, b"A"), net.nodes[:2]), (cheat.sign(slot, tip, b"B"), net.nodes[2:])], lambda it: give(*it))
        tip = id_of(later)
        assert all(each(net.nodes, lambda node: node.set_root([tip])))  # noqa: B023

    def unreported():
        return [slot for slot in slots if not any(node.told("equivocation", slot) for node in net.nodes)]

    began = time.time()
    wait(lambda: time.sleep(0.2) or not unreported(), PATIENCE)
    assert not any(node.has_died() or node.told("end") for node in net.nodes), "a node or its stream has ended"
    listed = {proof.slot for node in net.nodes for proof in node.proofs()}
    hidden = set(unreported()) - listed
    return bool(hidden), f"{len(hidden)} of {SLOTS} slots with two completed versions have no proof at any node after {time.time() - began:.0f} s"


run(main)
