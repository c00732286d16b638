"""1340: a first host that stands by after a forced takeover signs again once the transport key is replaced.

No file is lost, and the new key lies beside the old one. In the control the first host hands over, in place of being down.
"""

import shutil
import signal
import time
from pathlib import Path

import keysrig as rig

CHANGE = 50


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--remote-signers", "--slot-ms", "200", "--last-slot", str(CHANGE - 1)])
    first, peer, spare = net.hosts
    net.make_spare(spare)
    for host, validator in (first, 0), (peer, 1), (spare, 0):
        host.drop("remote_signer")
        shutil.copy(net.signing_key(validator), host.folder / "own.key")
        host.put('signing_key_file = "own.key"')
        host.start()
    engine = rig.Engine(net, {first: 0, peer: 1, spare: 0}, [peer])
    key = rig.run("keygen", folder / "new.key").stdout.strip()
    members = net.file.read_text().partition("\n[[validator]]")[2].replace(net.transport_keys[0], key)
    epoch = folder / "epoch.toml"
    epoch.write_text(f"first_slot = {CHANGE}\nlast_slot = 99999\nleaders = {net.keys}\n[[validator]]{members}")
    for host in net.hosts:
        host.cli("add-epoch", epoch)
    time.sleep(1.5)
    if rig.CONTROL:
        spare.cli("take-over", "--from", first.config)
    first.stop(signal.SIGKILL)
    if not rig.CONTROL:
        spare.cli("take-over", "--force", "--floor", peer.status().slot + 1)
    engine.publishes = False
    first.start()
    rig.until(lambda: first.status().stands_by, "the first host to hear its successor")
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp sport {7500, 7502} udp dport {7500, 7502} drop; }; }")
    first.stop()
    first.start()
    assert first.status().stands_by, "a plain restart has undone it"
    engine.publishes = True
    rig.until(lambda: net.slot() >= CHANGE, "the epoch")
    for host, old in (spare, "validator.key"), (first, "node.key"):
        host.stop()
        shutil.copy(folder / "new.key", host.folder)
        host.edit(f'\nkey_file = "{old}"', '\nkey_file = "new.key"')
        host.start()
    print("the first host stands by:", first.status().stands_by)
    time.sleep(6)
    slots = [{it["slot"] for it in engine.calls if it["host"] is host and it["block"]} for host in (first, spare)]
    twice, proofs = sorted(slots[0] & slots[1]), len(peer.told("equivocation"))
    again = sorted(it for it in slots[0] if it >= CHANGE)
    assert again or max(slots[1]) > CHANGE, "the spare does not lead"
    return bool(again or proofs), f"the first host signed {again}; signed twice: {twice}; the peer has {proofs} proofs"


rig.main(trial)
