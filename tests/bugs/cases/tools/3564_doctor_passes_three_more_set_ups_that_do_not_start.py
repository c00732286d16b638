"""3564. The doctor exits with 0 for a node that does not start: a TCP port is taken, the key is read-only, or `[start]` is refused.

The key is as `kestrel keygen` leaves it, on a read-only mount, as under the systemd unit or in a container. With --control
none of the faults is planted, and the node starts. It needs the rig of the folder `tools`.
"""

import socket
from contextlib import contextmanager

from common import CONTROL, Net, main, run, say, sh


@contextmanager
def taken_port(node):
    with socket.socket() as other:
        other.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        other.bind(("127.0.0.1", 7600 if CONTROL else 7502))
        other.listen()
        yield


@contextmanager
def read_only_key(node):
    keys = node.dir / "keys"
    sh(f"mount --bind -o {'rw' if CONTROL else 'ro'} {keys} {keys}")
    yield
    sh(f"umount {keys}")


@contextmanager
def overlapping_epoch(node):
    entries = node.net.file.read_text().split("[[validator]]", 1)[1]
    first = 100_001 if CONTROL else 100_000
    (node.dir / "epoch.toml").write_text(f"first_slot = {first}\nlast_slot = 200000\n[[validator]]{entries}")
    block = "07" * 24 + (1).to_bytes(8, "little").hex()
    node.config.write_text(node.config.read_text() + f'\n[start]\nblock = "{block}"\nepoch_file = "epoch.toml"\n')
    yield


def trial(folder):
    net = Net(folder, nodes=2, more=["--last-slot", 100_000])
    node, peer = net.nodes
    old = run("keygen", "--show", node.dir / "node.key", check=True)[1]
    (node.dir / "keys").mkdir()
    net.file.write_text(net.file.read_text().replace(old, run("keygen", node.dir / "keys/node.key", check=True)[1]))
    node.config.write_text(node.config.read_text().replace('"node.key"', '"keys/node.key"'))
    assert peer.start()
    wrong = []
    for fault in (read_only_key, taken_port, overlapping_epoch):
        with fault(node):
            code, said = node.tool("doctor")
            starts = node.start()
            say(fault.__name__, "- the doctor exits with", code, "-", "it starts" if starts else node.last_words(1)[:110])
            assert starts or not CONTROL, said
            if starts:
                node.stop()
            elif code == 0:
                wrong.append(fault.__name__)
    return wrong and f"the doctor passes, and the node does not start: {wrong}"


main(trial)
