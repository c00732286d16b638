"""3840: a keeper bounds its doubt about a small leader to the first epoch, although that leader has told it of later bookings.

Four transports with stakes of 100 (the leader), 1000, 1000 and 1000 book their slots, and are in their second epoch. The third keeper is cut off
during the first block. All restart but the second keeper, which stays down, and the first has lost its file. The others get their epochs again
after 1 s, and that one after 7 s. The leader has a false floor. In the control, that keeper gets its epochs after 1 s too.
With --only-leader-books the doubt ends for good, in the same way. It builds on the rig of cases/keys.
"""

import shutil
import sys
import time

import rig


def start(host):
    host.start()
    host.must("AllowSigningFrom", rig.pb.AllowSigningFromRequest(slot=0))


def lead(leader, slot, data, others, seconds=10):
    """Returns the id of the block, or else None."""
    for it in (leader, *others):
        it.must("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(leader.net.keys[leader.validator])))
    end = time.time() + seconds
    while (reply := leader.publish(slot, None, data))[0] != "OK" and time.time() < end:
        time.sleep(0.1)
    print(f"slot {slot}, {data}: {reply[0]}", reply[1].block.id.hex()[:16] if reply[0] == "OK" else reply[1][:110])
    return reply[1].block.id if reply[0] == "OK" else None


def trial(folder):
    members = {n: {"stake": it, "books": n == 0 or "--only-leader-books" not in sys.argv} for n, it in enumerate([100, 1000, 1000, 1000])}
    net = rig.Net(folder, 4, last=49, members=members, consensus=True, books=True, leaders=[0])
    later = net.add_epoch(1_000_000, leaders=[0]).message()
    hosts = leader, a, b, c = [net.host(n, ledger=False) for n in range(4)]
    for host in hosts:
        start(host)
        host.must("AddEpoch", later)
    assert lead(leader, 1, b"early", hosts[1:])
    rig.cut_off(7503)
    first = lead(leader, 100, b"one", [a, b])
    assert first
    time.sleep(0.5)
    for host in hosts:
        host.stop()
    rig.cut_off()
    shutil.rmtree(a.folder / "terms")
    for host in (leader, c, a):
        start(host)
    time.sleep(1)
    for host in (leader, c, a):
        if host is a and not rig.CONTROL:
            time.sleep(6)
        host.must("AddEpoch", later)
    second = lead(leader, 100, b"two", [a, c], 10)
    return second and second != first, f"the second block is signed: {bool(second)}"


rig.main(trial)
