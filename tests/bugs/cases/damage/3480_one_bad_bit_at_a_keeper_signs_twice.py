"""3480. One flipped bit in one keeper's file lets a validator that books sign a slot twice. The keeper says nothing.

The leader is wiped and gets a false floor, which bookings are there to survive. With --control no bit is flipped.
With --sector the file's first 512 bytes become zeros instead.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(4, schedule="consensus", row={"books_slots": True})
    leader, a, b, c = net.start()
    cut_off(c)
    first = net.lead(leader, 1, data=b"one")
    b.call("AwaitBlock", id=first).must()
    leader.kill().wipe(), a.kill()
    file = next((a.folder / "node.key.terms").glob("*.bookings"))
    text = file.read_bytes()
    if not CONTROL and "--sector" in sys.argv:
        file.write_bytes(bytes(min(512, len(text))) + text[512:])
    elif not CONTROL:
        flip(file, text.index(b"booked " + leader.key.hex().encode()))
    cut_off(b)
    said = len(a.log())
    net.start([a, leader])
    leader.call("OpenSlot", slot=1, leader=leader.key).must()
    second = leader.publish(1, data=b"two")
    cut_off()
    proofs = until(lambda: b.read("ListProofs").must(), 8)
    warnings = [it for it in a.log()[said:].splitlines() if "book" in it.lower()] + list(a.status().warnings)
    return second and second.value != first, f"the second block got {second!r}; a peer has {len(proofs)} proofs; the keeper said {warnings}"


run(main)
