"""3666: a keeper without its file is neither taken for new nor recovers, and says nothing, while 73% of the stake is up.

The validators have 18%, 55% and 27%, and the last is down. The one with 55% loses its terms_dir, as in a failover. It alone is two thirds
of the first one's keepers, whose own record should stand in. In the control the stakes are 21%, 55% and 24%.
"""

import shutil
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
    members = {n: {"stake": it} for n, it in enumerate([21, 55, 24] if rig.CONTROL else [18, 55, 27])}
    net = rig.Net(folder, 3, last=1_000_000, members=members, consensus=True, books=True, leaders=[0])
    hosts = leader, keeper, third = [net.host(n) for n in range(3)]
    for host in hosts:
        start(host)
    assert lead(leader, 1, b"block", hosts)
    time.sleep(1)
    third.stop()
    assert lead(leader, 20, b"block", [keeper])
    keeper.stop()
    shutil.rmtree(keeper.folder / "node.key.terms")
    start(keeper)
    signs = lead(leader, 100, b"block", [keeper], 25)
    return not signs, f"signed within 25 s: {bool(signs)}; the keeper's warnings: {list(keeper.status().warnings)}"


rig.main(trial)
