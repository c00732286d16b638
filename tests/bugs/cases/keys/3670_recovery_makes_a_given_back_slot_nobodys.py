"""3670: a keeper that was down when a booking was given back, and then recovers, refuses that slot to everyone for good.

Four validators book their slots, which follow consensus. One keeper is stopped, and its terms_dir is moved to another disk. The leader restarts
cleanly meanwhile. Later another keeper is down, and the leader restarts cleanly again. It has signed nothing since. In the control, nothing is moved.
"""

import shutil
import signal
import time

import rig


def start(host, floor=0):
    host.start()
    host.must("SetRoot", rig.pb.SetRootRequest(cut=rig.pb.Cut(tips=[b""]), last=True))
    host.must("AllowSigningFrom", rig.pb.AllowSigningFromRequest(slot=floor))


def lead(leader, slot, data, others, seconds=10):
    """Returns the id of the block, or else None."""
    for it in (leader, *others):
        it.must("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(leader.net.keys[leader.validator])))
    end = time.time() + seconds
    while (reply := leader.publish(slot, None, data))[0] != "OK" and time.time() < end:
        time.sleep(0.1)
    print(f"slot {slot}, {data}: {reply[0]}", "" if reply[0] == "OK" else reply[1][:110])
    return reply[1].block.id if reply[0] == "OK" else None


def trial(folder):
    net = rig.Net(folder, 4, last=1_000_000, consensus=True, books=True, leaders=[0])
    hosts = leader, a, b, c = [net.host(n) for n in range(4)]
    for host in hosts:
        start(host)
    assert lead(leader, 0, b"block", hosts[1:])
    time.sleep(1)
    a.stop(signal.SIGTERM)
    leader.stop(signal.SIGTERM)
    start(leader, 1)
    time.sleep(1)
    if not rig.CONTROL:
        terms = a.folder / "node.key.terms"
        shutil.copytree(terms.rename(folder / "old"), terms)
    start(a)
    time.sleep(6)
    assert not a.status().warnings
    c.stop()
    leader.stop(signal.SIGTERM)
    start(leader, 1)
    signs = lead(leader, 1, b"block", [a, b], 15)
    return not signs, f"the next slot is signed within 15 s: {bool(signs)}"


rig.main(trial)
