"""3660: a keeper with most of the stake that has lost its file passes for a new one, and a slot is signed twice.

Four validators book their slots, which follow consensus. The keeper has 85% of the stake, and loses its terms_dir. All others are up
and know its file. The leader then loses its data folder and gets a false floor, which bookings are there to survive.
With --two there are two validators with 70% and 30%, and the leader is down while the keeper starts.
The control has equal stakes.
"""

import shutil
import sys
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
    is_two = "--two" in sys.argv
    stakes = [300, 700] if is_two else [50, 850, 50, 50]
    members = {n: {"stake": 1000 if rig.CONTROL else it} for n, it in enumerate(stakes)}
    net = rig.Net(folder, len(stakes), last=1_000_000, members=members, consensus=True, books=True, leaders=[0])
    hosts = [net.host(n) for n in members]
    leader, keeper = hosts[:2]
    for host in hosts:
        start(host)
    first = lead(leader, 1, b"one", hosts[1:])
    assert first
    time.sleep(1)
    keeper.stop()
    if is_two:
        leader.stop()
    shutil.rmtree(keeper.folder / "node.key.terms")
    start(keeper)
    time.sleep(5)
    leader.stop()
    leader.wipe()
    start(leader)
    second = lead(leader, 1, b"two", hosts[1:], 7)
    return second and second != first, f"the second block is signed: {bool(second)}; a peer has {proofs(hosts[-1])} proofs"


rig.main(trial)
