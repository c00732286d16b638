"""1644: a backup of a record that the operator has edited passes for the operator's word, so the signer signs a slot again.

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
        host.start()
        host.start_signer(key, f"{key}.signed")
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)  # The signer's promise holds "whatever the node asks".
        rig.until(lambda: host.signer.poll() is not None or not host.status().signer_down, "the signer")
        host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(net.keys[0])))
        code, reply = host.publish(slot, None, os.urandom(1000))
        print(f"slot {slot}:", code, reply.block.id.hex() if code == "OK" else reply)
        host.stop_signer()
        host.stop()
        return code == "OK"

    net = rig.Net(folder, 1, options=["--remote-signers", "--consensus-slots"])
    (host,), key = net.hosts, folder / "keys/signing.key"
    assert signs(net.signing_key(0), 2)
    sh(f"mkdir keys && cp -a {host.folder}/signing.key* keys/ && rm -r {host.folder}/signing.key*")
    sh(f"sed -i '1s/ .*//' {key}.slots/{net.keys[0]}/{net.cluster}")
    if rig.CONTROL:
        assert signs(key, 3)
    sh("cp -a keys backup")
    assert signs(key, 5)
    sh("rm -r keys && cp -r backup keys")
    twice = signs(key, 5)
    return twice, "the restored signer signed slot 5 again" if twice else "slot 5 was signed once"


rig.main(trial)
