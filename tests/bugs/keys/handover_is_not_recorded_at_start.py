"""941: a start never writes the record of terms, so a host that has handed over still forgets that in a wipe.

By default the handover is made under $LAST_KESTREL, and all hosts are then upgraded. With --new-key-file, only $KESTREL runs, and
the old host's `key_file` gets another name, as when a transport key is replaced. The control has neither.
"""
import os
import re
import shutil
import sys
import time

import keysrig as rig

RENAME = "--new-key-file" in sys.argv


def trial(folder):
    new = rig.KESTREL
    if not rig.CONTROL and not RENAME:
        rig.KESTREL = os.environ["LAST_KESTREL"]
    net = rig.Net(folder, 2, followers=1)
    a, peer, b = net.hosts
    net.make_spare(b)
    for host in net.hosts:
        host.start()
    engine = rig.Engine(net, {a: 0, peer: 1, b: 0}, [peer])
    b.cli("status", "--wait", 20, "--current")
    print(b.cli("take-over", "--from", a.config).said)
    rig.KESTREL = new
    if RENAME and not rig.CONTROL:
        (a.folder / "node.key").rename(a.folder / "node-2.key")
        a.edit('"node.key"', '"node-2.key"')
    for host in net.hosts:
        host.stop()
        host.start()
        host.cli("status", "--wait", 20)
    assert a.status().stands_by
    if b.status().stands_by:  # Bug 940. This is what its log advises, and A does stand by.
        print(b.cli("take-over", "--force", "--floor", net.slot() + 1).said)
    a.stop()
    shutil.rmtree(a.folder / re.search(r'data_dir = "(.*)"', a.config.read_text())[1])
    a.cli("format")
    rig.nft(f"table inet t {{ chain c {{ type filter hook input priority 0; udp sport {a.port} udp dport {b.port} drop; udp sport {b.port} udp dport {a.port} drop; }}; }}")
    a.start()
    time.sleep(6)
    slots = [{it["slot"] for it in engine.calls if it["host"] is host and it["block"]} for host in (a, b)]
    twice = sorted(slots[0] & slots[1])
    print("A stands by:", a.status().stands_by, "; proofs at the peer:", len(peer.told("equivocation")))
    return bool(twice), f"slots that both hosts signed: {twice}"


rig.main(trial)
