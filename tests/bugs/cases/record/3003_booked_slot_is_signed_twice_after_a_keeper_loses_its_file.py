"""3003. A validator that books signs a slot twice once one of three keepers has lost its `terms_dir`.

The leader is wiped and gets a false floor, which bookings are there to survive. With --control the keeper keeps its file.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(4, schedule="consensus", row={"books_slots": True})
    leader, a, b, c = net.start()
    cut_off(c)
    first = net.lead(leader, 1, data=b"one")
    leader.kill().wipe(), a.kill().wipe()
    CONTROL or sh(f"rm -r {a.folder}/node.key.terms")
    cut_off(b)
    net.start([a, leader])
    leader.call("OpenSlot", slot=1, leader=leader.key).must()
    second = leader.publish(1, data=b"two")
    return second and second.value != first, f"the second block got {second!r}"


run(main)
