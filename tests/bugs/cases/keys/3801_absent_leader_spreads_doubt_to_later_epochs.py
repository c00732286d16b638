"""3801: while one small validator is down, two keepers that were moved one at a time halt the next epoch, although all signed after each move.

The stakes are 70%, 10%, 10% and 10%, and the last is down. The first two have their terms_dir moved to another disk, 8 s apart. Only then is
the next epoch given, with the same members. In the control, the last validator goes down after the moves instead.
"""

import shutil
import signal
import time

import rig


def start(host, floor=0):
    host.start()
    host.must("SetRoot", rig.pb.SetRootRequest(cut=rig.pb.Cut(tips=[b""]), last=True))
    host.must("AllowSigningFrom", rig.pb.AllowSigningFromRequest(slot=floor))


def lead(leader, slot, hosts):
    for it in hosts:
        it.must("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(leader.net.keys[leader.validator])))
    end = time.time() + 10
    while (reply := leader.publish(slot, None, b"block"))[0] != "OK" and time.time() < end:
        time.sleep(0.1)
    print(f"{leader}, slot {slot}: {reply[0]}", "" if reply[0] == "OK" else reply[1][:110])
    return reply[0] == "OK"


def trial(folder):
    members = {n: {"stake": it} for n, it in enumerate([70, 10, 10, 10])}
    net = rig.Net(folder, 4, last=1000, members=members, consensus=True, books=True, leaders=[])
    *hosts, absent = [net.host(n) for n in range(4)]
    for host in (*hosts, absent):
        start(host)
    assert all(lead(it, 1 + it.validator, hosts) for it in hosts)
    if not rig.CONTROL:
        absent.stop()
    for host, slot in zip(hosts, (20, 40), strict=False):
        host.stop(signal.SIGTERM)
        terms = host.folder / "node.key.terms"
        shutil.copytree(terms.rename(host.folder / "old"), terms)
        start(host, slot)
        time.sleep(8)
        print(f"{host} has {len(host.status().warnings)} warnings")
        assert all(lead(it, slot + it.validator, hosts) for it in hosts)
    absent.stop()
    later = net.add_epoch(1000, leaders=[])
    for host in hosts:
        host.must("AddEpoch", later.message())
    time.sleep(5)
    count = sum(lead(it, later.first + it.validator, hosts) for it in hosts)
    return count < 3, f"{count} of the three validators that are up sign in the next epoch"


rig.main(trial)
