"""946: a signer that has signed for the validator refuses to fence it.

B takes over under $LAST_KESTREL. All processes are stopped, upgraded and started. B signs, and dies. Failing back to A is refused.
The control runs $KESTREL from the start.
"""
import os
import signal
import time

import keysrig as rig


def trial(folder):
    new = rig.KESTREL
    if not rig.CONTROL:
        rig.KESTREL = os.environ["LAST_KESTREL"]
    net = rig.Net(folder, 2, followers=1, options=["--remote-signers"])
    a, peer, b = net.hosts
    net.make_spare(b)

    def start():
        for host, key in (a, 0), (peer, 1), (b, 0):
            host.start()
            host.start_signer(net.signing_key(key))

    start()
    engine = rig.Engine(net, {a: 0, peer: 1, b: 0}, [peer])
    for host in a, b:
        host.cli("status", "--wait", 20, "--current")
    print(b.cli("take-over").said)
    for host in net.hosts:
        host.stop_signer(), host.stop()
    rig.KESTREL = new
    for key in 0, 1:
        rig.run("migrate", "--signer", net.signing_key(key), "--cluster", net.cluster, "--signed-elsewhere", "none")
    net.prepare_failing_back(a, [peer])
    start()
    since = time.time()
    time.sleep(4)
    assert any(it["block"] for it in engine.calls if it["host"] is b and it["at"] > since)
    a.cli("status", "--wait", 20)
    b.stop(signal.SIGKILL)
    done = a.cli("take-over", check=False)
    return done.returncode != 0, done.said


rig.main(trial)
