"""943: a signer's restored record still passes for the latest, and a slot is signed twice.

By default the key is on a read-only file system, as in the guide, and the record is restored with `cp -a`. With --old-backup the key is
writable, and the backup was made under $LAST_KESTREL and is restored with `cp -r`. The control has a writable key and a new backup.
"""
import os
import re
import shutil
import subprocess
import sys

import keysrig as rig

OLD = "--old-backup" in sys.argv and not rig.CONTROL
READ_ONLY = not OLD and not rig.CONTROL


def trial(folder):
    sh = lambda line: subprocess.run(line, shell=True, check=True, cwd=folder)
    new = rig.KESTREL
    if OLD:
        rig.KESTREL = os.environ["LAST_KESTREL"]
    net = rig.Net(folder, 1, options=["--remote-signers", "--consensus-slots"])
    (a,), pb = net.hosts, rig.pb
    sh(f"mkdir -p s/key s/state && mv {a.folder}/signing.key* s/key/")
    if READ_ONLY:
        sh("rm s/key/signing.key.slots/*/other-clusters")
        sh("echo none >s/state/record && mount --bind s/key s/key && mount -o remount,bind,ro s/key")

    def start():
        a.start()
        a.start_signer(folder / "s/key/signing.key", folder / "s/state/record")
        a.cli("set-root", "--none")
        a.cli("allow-signing", 0)  # The signer's promise holds "whatever the node asks".
        rig.until(lambda: a.signer.poll() is not None or not a.status().signer_down, "the signer")

    def publish(slot):
        a.call("OpenSlot", pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(net.keys[0])))
        code, reply = a.publish(slot, None, os.urandom(1000))
        print(f"slot {slot}:", code, reply.block.id.hex() if code == "OK" else reply)
        return code == "OK"

    start()
    assert publish(1)
    a.stop_signer(), a.stop()
    sh("cp -a s backup")
    rig.KESTREL = new
    if OLD:
        rig.run("migrate", "--signer", folder / "s/key/signing.key", "--cluster", net.cluster, "--signed-elsewhere", "none")
    start()
    assert publish(5)
    a.stop_signer(), a.stop()
    sh("cp -a backup/state/. s/state/" if READ_ONLY else "rm -r s && cp -r backup s" if OLD else "cp -a backup/. s/")
    shutil.rmtree(a.folder / re.search(r'data_dir = "(.*)"', a.config.read_text())[1])
    a.cli("format")
    start()
    twice = publish(5)
    print("signer:", (a.folder / "signer.log").read_text().splitlines()[-1])
    return twice, "the signer signed slot 5 twice" if twice else "slot 5 was signed once"


rig.main(trial)
