"""3483. A keeper whose volume is unmounted goes on booking, in a new file under the mount point. The slot is then signed twice.

The data folder and `terms_dir` are on one volume. The operator mounts it again and restarts the node. No file is lost or damaged.
The leader is wiped and gets a false floor, which bookings are there to survive. With --control the volume stays mounted.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(4, schedule="consensus", row={"books_slots": True})
    leader, a, b, c = net.nodes
    a.top, volume = 'terms_dir = "disk/terms"', TOP / "volume"
    volume.mkdir(), sh(f"mount -t tmpfs none {volume} && mount --bind {volume} {a.folder}/disk")
    net.start()
    net.lead(leader, 1)
    time.sleep(0.5), cut_off(c)
    CONTROL or sh(f"umount --lazy {a.folder}/disk")
    for slot in (2, 3):
        [it.call("OpenSlot", slot=slot, leader=leader.key).must() for it in (leader, b)]
        slot == 2 and (leader.publish(2), time.sleep(1))
    if not (first := leader.publish(3, data=b"one")):
        assert not CONTROL
        return False, f"the keeper booked nothing without its volume: {first!r}"
    b.call("AwaitBlock", id=first.value).must()
    stray = [] if CONTROL else [str(it.relative_to(a.folder))[:20] for it in a.folder.glob("disk/*/*.bookings")]
    leader.kill().wipe(), a.kill(signal.SIGTERM)
    CONTROL or sh(f"mount --bind {volume} {a.folder}/disk")
    cut_off(b), net.start([a, leader])
    leader.call("OpenSlot", slot=3, leader=leader.key).must()
    second = leader.publish(3, data=b"two")
    cut_off()
    proofs = until(lambda: b.read("ListProofs").must(), 8)
    return second and second.value != first.value, f"under the mount point: {stray}; the second block got {second.code}; a peer has {len(proofs)} proofs"


run(main)
