"""3661: a keeper's terms_dir that is restored from a backup made before the upgrade passes for sound, and a slot is signed twice.

Four validators start on the last release ($PREVIOUS_KESTREL), are backed up, and are all upgraded. One keeper's disk is later restored.
The leader loses its data folder and gets a false floor, which bookings are there to survive. The third keeper is cut off during the first block.
In the control, the backup is made after the upgrade.
"""

import os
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


def proofs(host):
    return len(rig.until(lambda: list(host.api.ListProofs(rig.pb.ListProofsRequest(), timeout=5)), None, 5))


def trial(folder):
    new, rig.KESTREL = rig.KESTREL, os.path.abspath(os.environ["PREVIOUS_KESTREL"])
    net = rig.Net(folder, 4, last=1_000_000, consensus=True, books=True, leaders=[0])
    hosts = leader, a, b, c = [net.host(n) for n in range(4)]
    terms, backup = a.folder / "node.key.terms", folder / "backup"
    for host in hosts:
        start(host)
    assert lead(leader, 1, b"early", hosts[1:])
    time.sleep(0.5)
    shutil.copytree(terms, backup)
    rig.KESTREL = new
    for host in hosts:
        host.stop(signal.SIGTERM)
        start(host, 2)
    time.sleep(2)
    if rig.CONTROL:
        shutil.rmtree(backup)
        shutil.copytree(terms, backup)
    rig.cut_off(7503)
    first = lead(leader, 100, b"one", [a, b])
    assert first
    time.sleep(0.5)
    leader.stop()
    a.stop()
    rig.cut_off()
    shutil.rmtree(terms)
    shutil.copytree(backup, terms)
    start(a)
    time.sleep(5)
    leader.wipe()
    start(leader)
    second = lead(leader, 100, b"two", [a, b, c], 7)
    return second and second != first, f"the second block is signed: {bool(second)}; a peer has {proofs(b)} proofs"


rig.main(trial)
