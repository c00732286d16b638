"""3361: a validator that books its slots stops signing for good, if it hears a twin before it has been given its epochs.

An epoch has turned its bookings on. It moves to a new machine with a new disk, and the old host runs for a few seconds more,
which bookings allow. The new host gets its epochs 1 s after its start. In the control, the validator file has the bookings too.
"""

import time

import rig


def trial(folder):
    net = rig.Net(folder, 4, last=9, books=rig.CONTROL, age=60)
    net.add_epoch(1_000_000, {key: {"books": True} for key in range(4)})
    old, *_ = [net.host(n) for n in range(4)]
    engine = rig.Engine(net)
    for host in net.hosts:
        host.start()
    rig.until(lambda: any(it["host"] is old and it["block"] for it in engine.calls), "a block of the old host")
    new = net.host(0, "new", lines='public_address = "127.0.0.1:7560"')
    engine.absent.add(new)
    new.start()
    time.sleep(1)
    engine.absent.remove(new)
    rig.until(lambda: new.status().current, "the new host to catch up")
    old.stop()
    since = time.time() + 4
    time.sleep(16)
    status, calls = new.status(), [it for it in engine.calls if it["host"] is new and it["at"] > since]
    made = sum(bool(it["block"]) for it in calls)
    assert status.books_slots and status.current and len(calls) > 5 and not any(it.told("equivocation") for it in net.hosts)
    print("signer fault:", status.signer_fault)
    return not made, f"with the old host gone, the new one made {made} blocks in its {len(calls)} slots"


rig.main(trial)
