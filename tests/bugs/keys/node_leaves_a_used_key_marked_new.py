"""1561: a node signs with a key whose directory of records it cannot write, and a later signer signs the same slot.

By default that directory is open only to the signer's user. With --read-only the node sees it on a read-only mount, the operator writes
the record that the node asks for, and that record is then lost, as after `rsync -a --delete` from a backup of the unused key.
Either way, the operator does what a refusal says. In the control the node may write there.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import keysrig as rig

READ_ONLY = "--read-only" in sys.argv


def trial(folder: Path) -> tuple[bool, str]:
    def sh(line: str) -> None:
        subprocess.run(line, shell=True, check=True, cwd=folder)

    def signs() -> bool:
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)  # The signer's promise holds "whatever the node asks".
        assert host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=5, leader=bytes.fromhex(net.keys[0])))[0] == "OK"
        code, reply = host.publish(5, None, os.urandom(1000))
        print("slot 5:", code, reply.block.id.hex() if code == "OK" else reply)
        return code == "OK"

    net = rig.Net(folder, 1, options=["--remote-signers", "--consensus-slots"])
    (host,), kestrel = net.hosts, rig.KESTREL
    records = host.folder / "signing.key.slots"
    remote, local = f'remote_signer = "{net.keys[0]}"', 'signing_key_file = "signing.key"'
    host.edit(remote, local)
    if not READ_ONLY:
        sh(f"chown 65534:65534 {records} && chmod {777 if rig.CONTROL else 700} {records}")
        rig.KESTREL = folder / "bound-by-permissions"
        rig.KESTREL.write_text(f'#!/bin/sh\nexec setpriv --inh-caps=-all --bounding-set=-dac_override,-dac_read_search "{kestrel}" "$@"\n')
        rig.KESTREL.chmod(0o755)
        node = rig.spawn("node", "--config", host.config, log=host.folder / "log")
        rig.until(lambda: node.poll() is not None or (host.folder / "api.sock").exists(), "the node")
        node.terminate()
        node.wait()
        if remedy := re.search(r"run `(mkdir .*?)`", host.log()):
            sh(f"{remedy[1]} && chmod 755 {records}")
    elif not rig.CONTROL:
        mount = f"mount --bind -o ro {records} {records}"
        sh(mount)
        remedy = re.search(r"run `(mkdir .*?)`", host.cli("node", check=False, timeout=20).said)[1]
        sh(f"umount {records} && {remedy} && {mount}")
    host.start()
    assert signs()
    host.stop()
    rig.KESTREL = kestrel
    if READ_ONLY:
        if not rig.CONTROL:
            sh(f"umount {records}")
        (records / net.keys[0] / net.cluster).unlink()

    host.edit(local, remote)
    shutil.rmtree(host.folder / "data")
    host.cli("format")
    host.start()
    host.start_signer(net.signing_key(0), host.folder / "signing.key.signed")
    rig.until(lambda: host.signer.poll() is not None or not host.status().signer_down, "the signer")
    twice = signs()
    print("signer:", (host.folder / "signer.log").read_text().splitlines()[-1:])
    return twice, "the node and then the signer signed slot 5" if twice else "slot 5 was signed once"


rig.main(trial)
