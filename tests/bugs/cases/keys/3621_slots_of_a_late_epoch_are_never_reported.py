"""3621: slots that waited for their epoch are never reported, if more than 1,024 of them pass at once.

Slots last 10 ms, and no epoch changes that. The chain stands still for 15 s. Validator 0 lacks the epoch meanwhile, is told
the first root after the halt, and then gets the epoch. In the control every node has the epoch in time.
--halt  Nobody has the epoch, which is why the chain stands still. It comes 80 s late, and then blocks are made and rooted.
Built on keys/rig.py.
"""

import sys
import time

import rig


def trial(folder):
    is_halt, pb = "--halt" in sys.argv, rig.pb
    net = rig.Net(folder, 3, last=599, slot_ms=10, age=0)
    epoch = net.add_epoch(1_000_000)
    hosts = [net.host(n) for n in range(3)]
    for host in hosts:
        host.start()
        host.must("SetRoot", pb.SetRootRequest(cut=pb.Cut(tips=[b""]), last=True))
        host.must("AllowSigningFrom", pb.AllowSigningFromRequest(slot=0))
        if rig.CONTROL or not (is_halt or host is hosts[0]):
            host.must("AddEpoch", epoch.message())
    watched, chain = hosts[0], []

    def grow():
        slot = next(it for it in range(net.slot() + 30, net.slot() + 40) if net.leader(it) == 1)
        code, reply = hosts[1].publish(slot, chain[-1][1] if chain else None, b"data")
        assert code == "OK", reply
        chain.append((slot, reply.block.id))
        for host in hosts:
            host.must("SetRoot", pb.SetRootRequest(cut=pb.Cut(tips=[reply.block.id]), last=True))
        rig.until(lambda: watched.status().root.slot == slot, "the root")

    def unreported(end):
        told = {event.missing for _, event in watched.told("missing")}
        told |= {event.complete.info.block.slot for _, event in watched.told("complete")}
        return [it for it in range(epoch.first, end) if it not in told]

    grow()
    assert chain[0][0] < epoch.first
    net.wait_for(epoch.first + (8000 if is_halt else 1500))
    if is_halt:
        for host in hosts:
            host.must("AddEpoch", epoch.message())
        end = net.slot()
        time.sleep(4)
        print(f"4 s after the epoch came, {len(unreported(end))} earlier slots have no verdict")
    grow()
    watched.must("AddEpoch", epoch.message())
    grow()
    time.sleep(5)
    grow()
    assert watched.told("missing", time.time() - 2), "the subscription has ended"
    lacking = unreported(chain[1][0])
    return lacking, f"the node has the epoch and the root, and {len(lacking)} slots below the root have no verdict: {lacking[:1]} to {lacking[-1:]}"


rig.main(trial)
