"""1208: bug 1078 stays if the host has `KEY_FILE.terms`, and its new key and signing key are in other directories.

In the control the new key lies beside the old one.
"""

import shutil
import time
from pathlib import Path

import keysrig as rig

CHANGE = 30


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--remote-signers", "--slot-ms", "200", "--last-slot", str(CHANGE - 1)])
    first, peer, spare = net.hosts
    net.make_spare(spare)
    for host, validator in (first, 0), (peer, 1), (spare, 0):
        host.drop("remote_signer")
        for name in "secrets", "rotated", "node.key.terms":
            (host.folder / name).mkdir()
        shutil.copy(net.signing_key(validator), host.folder / "secrets")
        host.put('signing_key_file = "secrets/signing.key"')
        host.start()
    engine = rig.Engine(net, {first: 0, peer: 1, spare: 0}, [peer])
    key = rig.run("keygen", folder / "new.key").stdout.strip()
    members = net.file.read_text().partition("\n[[validator]]")[2].replace(net.transport_keys[0], key)
    epoch = folder / "epoch.toml"
    epoch.write_text(f"first_slot = {CHANGE}\nlast_slot = 99999\nleaders = {net.keys}\n[[validator]]{members}")
    for host in net.hosts:
        host.cli("add-epoch", epoch)
    time.sleep(1.5)
    spare.cli("take-over", "--from", first.config)
    first.stop()
    shutil.rmtree(first.folder / "data")
    first.cli("format")
    rig.until(lambda: net.slot() >= CHANGE, "the epoch")
    spare.stop()
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7500, 7502} udp dport {7500, 7502} drop; }; }")
    for host, old in (spare, "validator.key"), (first, "node.key"):
        name = "new.key" if rig.CONTROL else "rotated/new.key"
        shutil.copy(folder / "new.key", host.folder / name)
        host.edit(f'\nkey_file = "{old}"', f'\nkey_file = "{name}"')
        host.start()
        host.cli("add-epoch", epoch)
    time.sleep(6)
    slots = [{it["slot"] for it in engine.calls if it["host"] is host and it["block"]} for host in (first, spare)]
    assert max(slots[1]) > CHANGE, "the spare does not lead"
    twice, proofs = sorted(slots[0] & slots[1]), len(peer.told("equivocation"))
    return bool(twice or proofs), f"signed twice: {twice}; the peer has {proofs} proofs"


rig.main(trial)
