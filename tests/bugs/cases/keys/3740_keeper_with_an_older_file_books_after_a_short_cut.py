"""3740: a keeper that is cut off for the first seconds after its start books from an older file, and a slot is signed twice.

As in bug 3662, it once started without the volume of its terms_dir, and is restarted with it. No file is lost, damaged or copied.
Its network comes up 2.5 s after it. It answers the waiting leader before it has asked anyone again, although all three know the later file.
The leader has lost its data folder and has a false floor. The third keeper was cut off during the first block.
In the control, the network is up at the start.
"""

import signal
import subprocess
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


def sh(line):
    subprocess.run(line, shell=True, check=True)


def trial(folder):
    net = rig.Net(folder, 4, last=1_000_000, consensus=True, books=True, leaders=[0])
    hosts = leader, a, b, c = [net.host(n, lines='terms_dir = "disk/terms"') for n in range(4)]
    mount = f"mount --bind {folder}/volume {a.folder}/disk"
    sh(f"mkdir {folder}/volume {a.folder}/disk && {mount}")
    for host in hosts:
        start(host)
    assert lead(leader, 1, b"early", hosts[1:])
    a.stop(signal.SIGTERM)
    sh(f"umount {a.folder}/disk")
    start(a)
    time.sleep(5)
    rig.cut_off(7503)
    first = lead(leader, 100, b"one", [a, b])
    assert first
    time.sleep(0.5)
    leader.stop()
    a.stop(signal.SIGTERM)
    sh(mount)
    rig.cut_off(*[] if rig.CONTROL else [7501])
    leader.wipe()
    start(leader)
    start(a)
    time.sleep(2.3)
    rig.background(lambda: (time.sleep(0.2), rig.cut_off()))
    second = lead(leader, 100, b"two", [c], 7)
    count = proofs(b)
    sh(f"umount --lazy {a.folder}/disk")
    return second and second != first, f"the second block is signed: {bool(second)}; a peer has {count} proofs"


rig.main(trial)
