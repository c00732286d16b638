"""940: a spare that took over under $LAST_KESTREL (f09f8360) stands by once it is upgraded. The control restarts it on the old release."""
import os
import time

import keysrig as rig


def trial(folder):
    new, rig.KESTREL = rig.KESTREL, os.environ["LAST_KESTREL"]
    net = rig.Net(folder, 2, followers=1)
    a, peer, b = net.hosts
    net.make_spare(b)
    for host in net.hosts:
        host.start()
    engine = rig.Engine(net, {a: 0, peer: 1, b: 0}, [peer])
    b.cli("status", "--wait", 20, "--current")
    print(b.cli("take-over", "--from", a.config).said)

    def blocks():
        since = time.time()
        time.sleep(4)
        return sum(it["code"] == "OK" for it in engine.calls if it["host"] is not peer and it["at"] > since)

    assert blocks()
    if not rig.CONTROL:
        rig.KESTREL = new
    for host in net.hosts:
        host.stop()
        host.start()
        host.cli("status", "--wait", 20)
    count = blocks()
    print("stands by: A", a.status().stands_by, "B", b.status().stands_by)
    return not count, f"after the restart the validator signed {count} blocks in 4 s"


rig.main(trial)
