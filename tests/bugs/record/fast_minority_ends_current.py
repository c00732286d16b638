"""1031. A fast clock at a validator with 35% of the stake makes all the others say that they are not current.

Their clocks are right and their roots are fresh. With --settings that validator has another `fanout` instead, and the
others are not ready. In the control, it has 30% of the stake.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 3)
    net.file.write_text(net.file.read_text().replace("stake = 1000", f"stake = {857 if CONTROL else 1077}", 1))
    net.file.write_text(f"leaders = {[key.hex() for key in net.keys]}\n" + net.file.read_text())
    odd, *sound = net.nodes
    if "--settings" in sys.argv:
        net.own_validator_file(odd, "slot_ms", "protocol.fanout = 100\nslot_ms")
    else:
        odd.env = slow_clock(folder, -10)
    for node in net.start():
        node.set_cut([b""]).must()
        node.call("AllowSigningFrom", slot=0).must()
    root, states = b"", []
    for _ in range(40):
        net.wait_for_slot(net.slot() + 1)
        for node in net.nodes:
            # Each publishes by its own clock, and is refused unless it leads.
            if (block := node.publish(node.status().slot, root, b"block")) and node is not odd:
                root = block.value
        for node in net.nodes:
            node.set_cut([root])
        time.sleep(0.2)
        states += [node.status() for node in sound]
    fresh = [it for it in states[20:] if it.slot - it.root.slot < 8]
    assert len(fresh) > 30
    wrong = [it for it in fresh if not it.current]
    reasons = {pb.NotCurrent.Name(it.not_current) if it.ready else pb.NotReady.Name(it.not_ready) for it in wrong}
    return wrong, f"{len(wrong)} of {len(fresh)} statuses of the sound nodes had a fresh root, and were not current: {reasons}"


run(main)
