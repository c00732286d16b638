"""3622: two processes of one key have stopped for each other. Once an epoch with bookings runs, both sign a slot of the epoch before.

Validator 0 leads the last slot without bookings. Its engines publish that slot 50 ms after its end, which is allowed.
In the control the next epoch has no bookings either.
--consensus  Slots follow consensus, with two lanes. One lane enters the new epoch, while the other is ten slots behind.
Built on keys/rig.py.
"""

import os
import sys
import time

import rig


def trial(folder):
    consensus, pb = "--consensus" in sys.argv, rig.pb
    lanes = 2 if consensus else 1
    net = rig.Net(folder, 4, last=24, consensus=consensus, lanes=lanes)
    epoch = net.add_epoch(1_000_000, {key: {"books": not rig.CONTROL} for key in range(4)})
    others = [net.host(n) for n in range(1, 4)]
    twins = [net.host(0), net.host(0, "twin", lines='public_address = "127.0.0.1:7560"')]

    def open_slot(slot, lane):
        for host in net.hosts:
            host.must("OpenSlot", pb.OpenSlotRequest(slot=slot, lane=lane, leader=bytes.fromhex(net.keys[net.leader(slot, lane)])))

    for host in net.hosts:
        host.start()
        host.must("AddEpoch", epoch.message())
        host.must("SetRoot", pb.SetRootRequest(cut=pb.Cut(tips=[b""] * lanes), last=True))
        host.must("AllowSigningFrom", pb.AllowSigningFromRequest(slot=0))
    if consensus:
        open_slot(1, 0)
    rig.until(lambda: all(it.status().signer_fault for it in twins), "both to stop signing", 8)
    print(*[f"{it}: {it.status().signer_fault}" for it in twins], sep="\n")
    slot, answers = 14 if consensus else 24, []
    assert net.leader(slot) == 0
    if consensus:
        open_slot(epoch.first, 1)
        time.sleep(0.2)
        open_slot(slot, 0)
    else:
        assert net.slot() < slot
        net.wait_for(epoch.first)
        time.sleep(0.05)
    for thread in [rig.background(lambda it: answers.append(it.publish(slot, None, os.urandom(500_000))), it) for it in twins]:
        thread.join()
    rig.until(lambda: all(it.told("equivocation") for it in others), None, 4)
    print(*[(code, "" if code == "OK" else why) for code, why in answers], sep="\n")
    told = sum(bool(it.told("equivocation")) for it in others)
    signed = sum(code == "OK" for code, _ in answers)
    return told or signed > 1, f"{signed} of the stopped processes made a block of slot {slot}, and {told} of 3 peers report equivocation"


rig.main(trial)
