"""945: upgrading the spare's signer from $LAST_KESTREL stops the validator's, which then cannot start either. The control restarts it on the old release."""
import os
import time

import keysrig as rig


def trial(folder):
    new, old = rig.KESTREL, os.environ["LAST_KESTREL"]
    rig.KESTREL = old
    net = rig.Net(folder, 2, followers=1, options=["--remote-signers"])
    a, peer, b = net.hosts
    net.make_spare(b, books=False)
    for host, key in (a, 0), (peer, 1), (b, 0):
        host.start()
        host.start_signer(net.signing_key(key))
    engine = rig.Engine(net, {a: 0, peer: 1, b: 0}, [peer])

    def blocks():
        since = time.time()
        time.sleep(4)
        calls = [it for it in engine.calls if it["host"] is a and it["at"] > since]
        print(calls[-1]["code"], calls[-1]["why"])
        return sum(it["code"] == "OK" for it in calls)

    assert blocks()
    b.stop_signer()
    rig.KESTREL = old if rig.CONTROL else new
    b.start_signer(net.signing_key(0))
    time.sleep(1)
    count, rig.KESTREL = blocks(), old
    a.stop_signer()
    a.start_signer(net.signing_key(0))
    time.sleep(1)
    print("the old signer:", (a.folder / "signer.log").read_text().splitlines()[-1][-200:])
    return not count, f"the validator signed {count} blocks in 4 s"


rig.main(trial)
