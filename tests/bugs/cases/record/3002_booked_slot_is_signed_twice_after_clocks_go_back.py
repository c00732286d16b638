"""3002. A validator that books signs a slot twice after one keeper restarts, and its clock and the wiped leader's go back.

Only those two processes see the step, through a preloaded library. With --control the keeper is not restarted.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(4, leaders=[0], row={"books_slots": True})
    leader, a, b, c = net.nodes
    leader.env = a.env = clock_behind(0)
    net.start()
    time.sleep(8)
    # One keeper is away while the slot is booked. The other two book it.
    cut_off(b)
    time.sleep(3)
    slot = leader.status().slot + 2
    first = leader.publish(slot, data=b"one").must()
    leader.kill().wipe()
    cut_off(c)
    CONTROL or net.start([a.kill().wipe()])
    time.sleep(10)
    clock_behind(15)
    net.start([leader])
    must(lambda: leader.status().slot >= slot - 1, "the slot to come round")
    second = leader.publish(slot, data=b"two")
    assert second or "book" in second.why, second
    return second and second.value != first, f"the second block of slot {slot} got {second!r}"


run(main)
