"""3667: once this release's signer has run, the last release's ($PREVIOUS_KESTREL) takes the key's records for a copy, and does not start.

Two validators with signers run on the last release. One is upgraded with its signer, signs, and goes back. In the control it is only restarted.
"""

import os
import signal
import time

import rig


def trial(folder):
    new, old = rig.KESTREL, os.path.abspath(os.environ["PREVIOUS_KESTREL"])
    rig.KESTREL = old
    net = rig.Net(folder, 2, last=1_000_000, signers=True, leaders=[0])
    host, _ = hosts = [net.host(n) for n in range(2)]
    engine = rig.Engine(net)

    def signs():
        since = time.time()
        return rig.until(lambda: any(it["block"] and it["at"] > since for it in list(engine.calls)), None, 10)

    for it in hosts:
        it.start()
    for program in (old if rig.CONTROL else new, old):
        assert signs()
        host.stop(signal.SIGTERM)
        host.signer.terminate()
        host.signer.wait()
        rig.KESTREL, host.signer = program, None
        host.start()
    has_signed = signs()
    return not has_signed, f"it signs: {has_signed}; the signer says: {(host.folder / 'signer.log').read_text().splitlines()[-1]}"


rig.main(trial)
