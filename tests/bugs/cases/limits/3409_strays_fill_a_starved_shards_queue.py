"""If one shard's thread is starved, one member can make the node's memory grow without bound.

Needs 2 cores and the cpu cgroup (version 1). Node 0 has `shards = 2`. One of its shards' threads gets 1 ms in each second.
The script plays a member without stake, which for 20 s sends that shard's shreds in datagrams of the other shard's class.
In the control the datagrams have the right class.
"""

import re
import socket
import time
from pathlib import Path

from nacl.signing import SigningKey
from rig import CONTROL, Rig, main
from spec import coding, shreds, wire

HONEST, SECONDS, DATAGRAMS_A_SECOND = 3, 20, 4000


def test():
    lab = Rig(HONEST + 1, unstaked=1)
    lab.n, config = HONEST, lab.dir / "c/node-0/node.toml"
    config.write_text("shards = 2\n" + config.read_text())
    key = SigningKey(bytes.fromhex((lab.dir / f"c/node-{HONEST}/node.key").read_text().strip()))
    cluster = bytes.fromhex(re.search('cluster = "(.*)"', lab.file.read_text())[1])
    link, port = wire.Link(cluster, key, lab.keys[0]), socket.socket(type=socket.SOCK_DGRAM)
    # The first set of an odd slot is the second shard's.
    k, r = coding.shape(8000, (128, 128))
    parent_slot, previous = shreds.GENESIS
    fields = {"slot": 1, "parent_slot": parent_slot, "number": 0, "k": k, "r": r, "length": 8000, "last": 1, "previous": previous}
    frames = [link.frame(wire.DIRECT, it) for it in shreds.sign_set(key, cluster, list(shreds.encode(bytes(8000), k, r)), **fields)[:6]]
    tasks = Path(f"/proc/{lab.start().processes[0].pid}/task")
    second = max(int(it.name) for it in tasks.iterdir() if (it / "comm").read_text() == "kestrel-shard\n")
    with lab.cgroup("cpu", [], threads=[second]) as put:
        put("cfs_period_us", 1_000_000)
        put("cfs_quota_us", 1000)
        began, sizes = time.time(), []
        for n in range(SECONDS * DATAGRAMS_A_SECOND):
            if n % (2 * DATAGRAMS_A_SECOND) == 0:
                sizes.append(lab.resident_mb(0))
            if n % 20 == 0:
                time.sleep(max(0, began + n / DATAGRAMS_A_SECOND - time.time()))
            port.sendto(link.pack(frames, int(CONTROL), time=n), ("10.1.0.1", 7500))
        sizes.append(lab.resident_mb(0))
    print("  resident MB, every 2 s:", *map(round, sizes))
    return sizes[-1] - sizes[0] > 200, f"the node's memory went from {sizes[0]:.0f} to {sizes[-1]:.0f} MB in {time.time() - began:.0f} s"


main(test)
