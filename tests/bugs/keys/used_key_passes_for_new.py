"""1341: the note that a key is new outlives its first signature, so a signer without records signs a slot again.

By default the key's directory is put back to a backup from before its first use, as `rsync -a --delete` does it: equal files stay.
With --read-only the key has signed from a read-only mount with a --record, and is then started without that option on the writable one.
The control restores into an empty directory, or keeps the option.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import keysrig as rig

READ_ONLY = "--read-only" in sys.argv


def trial(folder: Path) -> tuple[bool, str]:
    def sh(line: str) -> None:
        subprocess.run(line, shell=True, check=True, cwd=folder)

    def signs(record: Path) -> bool:
        host.start()
        host.start_signer(keys / "signing.key", record)
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)  # The signer's promise holds "whatever the node asks".
        rig.until(lambda: host.signer.poll() is not None or not host.status().signer_down, "the signer")
        host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=5, leader=bytes.fromhex(net.keys[0])))
        code, reply = host.publish(5, None, os.urandom(1000))
        print("slot 5:", code, reply.block.id.hex() if code == "OK" else reply)
        print("signer:", (host.folder / "signer.log").read_text().splitlines()[-1:])
        host.stop_signer()
        host.stop()
        return code == "OK"

    net = rig.Net(folder, 1, options=["--remote-signers", "--consensus-slots"])
    (host,), keys = net.hosts, folder / "keys"
    usual = keys / "signing.key.signed"
    record = folder / "record" if READ_ONLY else usual
    sh(f"mkdir keys && mv {host.folder}/signing.key* keys/ && cp -a keys backup")
    if READ_ONLY:
        sh("echo none >record && mount --bind keys keys && mount -o remount,bind,ro keys")
    if not signs(record):
        assert READ_ONLY
        assert "other-clusters" in (host.folder / "signer.log").read_text()
        return False, "the signer does not sign beside a note that it cannot change"
    if READ_ONLY:
        sh("umount keys")
    elif rig.CONTROL:
        sh("rm -r keys && cp -a backup keys")
    else:
        for file in list(keys.rglob("*")):
            saved = folder / "backup" / file.relative_to(keys)
            if not saved.exists():
                file.unlink()
            elif file.is_file() and file.read_bytes() != saved.read_bytes():
                Path(shutil.copy2(saved, folder / "scratch")).replace(file)
        sh("diff -r backup keys")
    shutil.rmtree(host.folder / "data")
    host.cli("format")
    twice = signs(record if rig.CONTROL else usual)
    return twice, "the signer signed slot 5 twice" if twice else "slot 5 was signed once"


rig.main(trial)
