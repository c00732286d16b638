"""1207: a first host whose signing key is on a read-only mount cannot hand over. In the control that is writable."""

import shutil
import subprocess
import time
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--remote-signers"])
    a, peer, b = net.hosts
    net.make_spare(b)
    for host, validator in (a, 0), (peer, 1), (b, 0):
        (secrets := host.folder / "secrets").mkdir()
        shutil.copy(net.signing_key(validator), secrets)
        subprocess.run(["mount", "--bind", "-o", "rw" if rig.CONTROL else "ro", secrets, secrets], check=True)
        host.drop("remote_signer")
        host.put('signing_key_file = "secrets/signing.key"')
        host.start()
    rig.Engine(net, {a: 0, peer: 1, b: 0}, [peer])
    time.sleep(2)
    done = b.cli("take-over", "--from", a.config, check=False)
    return bool(done.returncode), done.said


rig.main(trial)
