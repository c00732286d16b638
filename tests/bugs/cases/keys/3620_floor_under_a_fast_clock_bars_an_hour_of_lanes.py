"""3620: a true floor that is given while the clock is fast bars the validator's slots for as long as the clock was ahead.

Three validators lead three lanes. Validator 0's clock is an hour fast for a moment, which is past its epochs, and it is given
a true floor then. Afterwards its clock is right. Its engine publishes 100 ms into each slot, when another lane's block is there.
The control gives the floor once the clock is right again.
--epoch  The fast clock meets only an epoch with another slot time, as in bug 3350. Every floor is given under a right clock.
Built on keys/rig.py.
"""

import sys
import time

import rig


def trial(folder):
    net = rig.Net(folder, 3, last=2000, lanes=3)
    epoch = net.add_epoch(1_000_000, slot_ms=200)
    host, engine = net.host(0), rig.Engine(net)
    engine.known = lambda _: []
    publish = host.publish
    host.publish = lambda *args: time.sleep(0.1) or publish(*args)
    host.set_clock(0)
    for it in host, net.host(1), net.host(2):
        it.start()
    rig.until(lambda: sum(it["host"] is host and bool(it["block"]) for it in engine.calls) > 3, "blocks")
    engine.absent.add(host)
    time.sleep(0.5)
    floor = rig.pb.AllowSigningFromRequest(slot=engine.asked[0] + 1)
    for shift in 3600, 0:
        host.set_clock(shift)
        rig.until(lambda: abs(host.status().unix_nanos / 1e9 - time.time() - shift) < 1, "the clock's step")  # noqa: B023
        if shift == 0 or not rig.CONTROL:
            host.must(*(("AddEpoch", epoch.message()) if "--epoch" in sys.argv else ("AllowSigningFrom", floor)))
    print(host.cli("allow-signing", "--now").said)
    engine.absent.discard(host)
    since = time.time() + 3
    time.sleep(15)
    status, calls = host.status(), [it for it in engine.calls if it["host"] is host and it["at"] > since]
    refused = [it for it in calls if it["code"] == "ALREADY_EXISTS"]
    assert status.ready and status.current and len(calls) > 20 and (refused or calls[-1]["block"]), (status, calls)
    print(f"running slot {status.slot}; floor {status.signing_floor}; warnings {list(status.warnings)}", *[it["why"] for it in refused[-1:]], sep="\n")
    return refused, f"the node is ready and current, and refused {len(refused)} of its {len(calls)} slots"


rig.main(trial)
