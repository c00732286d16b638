"""1644: a backup of a record that the operator has edited passes for the operator's word, so the signer would sign a slot again. The validator books.

The key moves as the guide says, and is backed up before its signer starts there. That disk is later lost, and is restored with `cp -r`.
In the control, the backup is made just after the signer's first start.
"""

import os
import shutil
import subprocess
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    def sh(line: str) -> None:
        subprocess.run(line, shell=True, check=True, cwd=folder)

    def signs(key: Path, slot: int) -> bool:
        shutil.rmtree(host.folder / "data")
        host.cli("format")
        rig.start_unaware(host)
        host.start_signer(key, f"{key}.signed")
        rig.until(lambda: host.signer.poll() is not None or not host.status().signer_down, "the signer")
        net.open_slot(slot)
        code, reply = host.publish(slot, None, os.urandom(1000))
        print(f"slot {slot}:", code, reply.block.id.hex() if code == "OK" else reply)
        host.stop_signer()
        host.stop()
        return code == "OK"

    net = rig.Net(folder, 2, options=["--remote-signers", "--consensus-slots"])
    (host, peer), key = net.hosts, folder / "keys/signing.key"
    net.book()
    rig.start_unaware(peer)
    assert signs(net.signing_key(0), 2)
    sh(f"mkdir keys && cp -a {host.folder}/signing.key* keys/ && rm -r {host.folder}/signing.key*")
    sh(f"sed -i '1s/ .*//' {key}.slots/{net.keys[0]}/{net.cluster}")
    if rig.CONTROL:
        assert signs(key, 20)
    sh("cp -a keys backup")
    assert signs(key, 40)
    sh("rm -r keys && cp -r backup keys")
    twice = signs(key, 40)
    assert twice or rig.CONTROL or signs(key, 60)
    return twice, "the restored signer signed slot 40 again" if twice else "slot 40 was signed once"


rig.main(trial)
