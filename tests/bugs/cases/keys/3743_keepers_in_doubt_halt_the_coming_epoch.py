"""3743: two validators that were moved one at a time sign nothing in the next epoch, although three of its four members are up.

They book their slots, which follow consensus, and have been given the next epoch, which adds two more. Each has its terms_dir moved to another
disk, 8 s apart, as the manual says, and both sign after each step. One newcomer then starts and the epoch begins. In the control, nothing is moved.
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
    net = rig.Net(folder, 4, last=1000, members=range(2), consensus=True, books=True)
    later = net.add_epoch(100_000, range(4))
    hosts, slot = [net.host(n) for n in range(2)], 0
    for host in hosts:
        start(host)
        host.must("AddEpoch", later.message())
    assert all(lead(it, 2 + it.validator, b"block", hosts) for it in hosts)
    for host in hosts:
        slot += 20
        host.stop(signal.SIGTERM)
        terms = host.folder / "node.key.terms"
        if not rig.CONTROL:
            shutil.copytree(terms.rename(host.folder / "old"), terms)
        start(host, slot)
        time.sleep(8)
        assert all(lead(it, slot + it.validator, b"block", hosts) for it in hosts)
    hosts.append(net.host(2, upstreams=[7500]))
    start(hosts[2])
    hosts[2].must("AddEpoch", later.message())
    time.sleep(8)
    count = sum(bool(lead(it, later.first + it.validator, b"block", hosts, 8)) for it in hosts)
    print([(it.status().ready, list(it.status().warnings)) for it in hosts])
    return count < 3, f"{count} of the three validators that are up sign in the new epoch"


rig.main(trial)
