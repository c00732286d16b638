"""3665: an upgrade that is rolled back and tried again puts every keeper in doubt, and nobody ever signs again.

Four validators book their slots, which follow consensus. They go from the last release ($PREVIOUS_KESTREL) to this one, back, and forth again, node by node.
Each step waits until the node is ready, and half a second more. No file is touched. In the control, nothing is rolled back.
"""

import os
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
    new, old = rig.KESTREL, os.path.abspath(os.environ["PREVIOUS_KESTREL"])
    rig.KESTREL = old
    net = rig.Net(folder, 4, last=1_000_000, consensus=True, books=True)
    hosts, slot = [net.host(n) for n in range(4)], 0

    def signers(seconds):
        nonlocal slot
        slot += 40
        return sum(bool(lead(it, slot + it.validator, b"block", hosts, seconds)) for it in hosts)

    for host in hosts:
        start(host)
    for program in (new, new if rig.CONTROL else old, new):
        assert signers(10) == 4
        rig.KESTREL = program
        for host in hosts:
            host.stop(signal.SIGTERM)
            start(host, slot + 4)
            rig.until(lambda it=host: it.status().ready, "a ready node")
            time.sleep(0.5)
    count = signers(7)
    print(hosts[0].status().ready, list(hosts[0].status().warnings))
    return count < 4, f"after the last upgrade, {count} of four validators sign"


rig.main(trial)
