"""1053. Another operator's name that resolves to 0.0.0.0, as a blocked one does, makes a validator listen on loopback.

All entries are names, and the machine has its own in /etc/hosts as 127.0.1.1, as Debian and Ubuntu do.
In the control the other name does not resolve.
"""

import subprocess
import time
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    names = folder / "hosts"
    common = "127.0.0.1 localhost\n192.0.2.1 peer.test\n" + ("" if rig.CONTROL else "0.0.0.0 gone.test\n")
    names.write_text(common + "192.0.2.1 first.test\n")
    subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    net = rig.Net(folder, 4)
    node, *peers, _ = net.hosts
    text = net.file.read_text().replace("127.0.0.1:7500", "first.test:7500").replace("127.0.0.1:7503", "gone.test:7503")
    net.file.write_text(text.replace("127.0.0.1", "peer.test"))
    for peer in peers:
        peer.start()
    names.write_text(common + "127.0.1.1 first.test\n")
    # Between machines, a datagram with a loopback source would not leave.
    rule = "meta l4proto udp ip saddr 127.0.0.0/8 drop"
    rig.nft(f"table ip apart {{ chain it {{ type filter hook input priority 0; {rule}; }}; }}")
    node.start()
    engine = rig.Engine(net, {it: it.index for it in [node, *peers]}, peers, quorum=2)
    time.sleep(25)
    got = [it for _, it in node.told("complete") if it.complete.info.signer.hex() != net.keys[0]]
    status = node.status()
    assert len(engine.final) > 10
    return not got, f"it listens on {status.address}, has {len(got)} blocks of its peers, and warns of {list(status.warnings)}"


rig.main(trial)
