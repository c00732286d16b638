"""3744: a validator with lanes that starts on a fast clock refuses its slots for as long as the clock was ahead.

Three validators lead three lanes. Validator 0 starts with its clock an hour fast, and that is set right before it is given anything.
Its engine publishes 100 ms into each slot, when another lane's block is there. In the control, its clock is always right.
"""

import time

import rig


def trial(folder):
    net = rig.Net(folder, 3, last=1_000_000, lanes=3)
    host, engine = net.host(0), rig.Engine(net)
    engine.absent.add(host)
    publish = host.publish
    host.publish = lambda *args: time.sleep(0.1) or publish(*args)
    host.set_clock(0 if rig.CONTROL else 3600)
    for it in host, net.host(1), net.host(2):
        it.start()
    time.sleep(1)
    host.set_clock(0)
    rig.until(lambda: abs(host.status().unix_nanos / 1e9 - time.time()) < 1, "the clock's step")
    engine.absent.discard(host)
    since = time.time() + 8
    time.sleep(20)
    status, calls = host.status(), [it for it in engine.calls if it["host"] is host and it["at"] > since]
    refused = [it for it in calls if "before this process" in it["why"]]
    assert status.ready and status.current and len(calls) > 20 and (refused or any(it["block"] for it in calls)), (status, calls)
    print(f"running slot {status.slot}; warnings {list(status.warnings)}", *[(it["code"], it["why"]) for it in refused[-1:]], sep="\n")
    return refused, f"the node is ready and current, and refused {len(refused)} of its {len(calls)} slots"


rig.main(trial)
