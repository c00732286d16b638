"""3664: keepers stay in doubt while a coming epoch lists validators that are not up yet. A plain restart then ends all signing for good.

Two validators book their slots, which follow consensus. The next epoch, far off, adds two more. One at a time, 8 s apart, each has its terms_dir
moved to another disk, and both sign again after each step. Then both are restarted cleanly. In the control, the next epoch adds nobody.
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
    net = rig.Net(folder, 4, last=100_000, members=range(2), consensus=True, books=True)
    later = net.add_epoch(100_000, range(2 if rig.CONTROL else 4))
    hosts, slot = [net.host(n) for n in range(2)], 0

    def both_sign(seconds=10):
        nonlocal slot
        slot += 20
        return [lead(it, slot + it.validator, b"block", hosts, seconds) for it in hosts].count(None) == 0

    for host in hosts:
        start(host)
        host.must("AddEpoch", later.message())
    assert both_sign()
    for host in hosts:
        host.stop(signal.SIGTERM)
        terms = host.folder / "node.key.terms"
        shutil.copytree(terms.rename(host.folder / "old"), terms)
        start(host, slot + 2)
        time.sleep(8)
        assert both_sign()
    for host in hosts:
        host.stop(signal.SIGTERM)
    for host in hosts:
        start(host, slot + 2)
    signs = both_sign(12)
    print([(it.status().ready, list(it.status().warnings)) for it in hosts])
    return not signs, "both sign after the restart" if signs else "nothing was signed for 24 s after the restart"


rig.main(trial)
