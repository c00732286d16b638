"""3663: a keeper ends its recovery without the bookings of later epochs, if its peers lacked those epochs when it called the roll.

Four transports (ledger = false, each with a terms_dir) book their slots, and are in their second epoch. All restart, and one has lost its file.
The others get their epochs again after 1 s, and that one after 5 s. The leader has a false floor. The third keeper is cut off during the first block.
In the control, that keeper gets its epochs after 1 s too.
"""

import shutil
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
    print(f"slot {slot}, {data}: {reply[0]}", "" if reply[0] == "OK" else reply[1][:110])
    return reply[1].block.id if reply[0] == "OK" else None


def trial(folder):
    net = rig.Net(folder, 4, last=49, consensus=True, books=True, leaders=[0])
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
    for host in hosts:
        start(host)
    time.sleep(1)
    for host in (leader, b, c, a):
        if host is a and not rig.CONTROL:
            time.sleep(4)
        host.must("AddEpoch", later)
    second = lead(leader, 100, b"two", [a, b, c], 7)
    return second and second != first, f"the second block is signed: {bool(second)}"


rig.main(trial)
