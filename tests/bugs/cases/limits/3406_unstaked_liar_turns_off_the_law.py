"""One member without stake keeps a leader from ever finding that its uplink is full.

Needs 2 cores. Of six validators, node 0 leads every slot behind an undeclared uplink of 20 Mbit/s. Its client has 2 MB
for each slot, and cuts that to the capacity that it is told. The script plays a seventh member, which has no stake. Its
receipts claim five million datagrams a second, with no loss or delay. In the control they give the true count.
"""

import collections
import re
import socket
import struct
import time

from nacl.signing import SigningKey
from rig import CONTROL, Rig, main, spawn
from spec import wire

HONEST = 6


def play(lab):
    key = SigningKey(bytes.fromhex((lab.dir / f"c/node-{HONEST}/node.key").read_text().strip()))
    cluster = bytes.fromhex(re.search('cluster = "(.*)"', lab.file.read_text())[1])
    link, port = wire.Link(cluster, key, lab.keys[0]), socket.socket(type=socket.SOCK_DGRAM)
    port.bind((f"10.1.0.{HONEST + 1}", 7500 + HONEST))
    heard = collections.Counter()

    def listen():
        while datagram := port.recv(9000):
            if datagram[2:10] == lab.keys[0][:8] and datagram[1] != wire.GREETING:
                heard["process"], heard["count"] = int.from_bytes(datagram[10:14], "little"), heard["count"] + 1

    spawn(listen)
    for number in range(1, 10**9):
        time.sleep(0.02)
        micros, count = time.monotonic_ns() // 1000 % 2**32, heard["count"] if CONTROL else 100_000 * number % 2**32
        receipt = wire.message(wire.RECEIPT, micros, struct.pack("<IIIB", count, count, 2**32 - 1, 0))
        port.sendto(link.pack([receipt], wire.MESSAGE, (1, heard["process"]), number, micros), ("10.2.0.1", 7500))


def test():
    lab = Rig(HONEST + 1, unstaked=1, delay_ms=20).take_turns([0])
    lab.n = HONEST
    lab.link([0], 20, ways=["up"])
    spawn(play, lab)
    lab.start().run(24, lambda it: min(2_000_000, lab.advised(0)))
    lab.timeline(4)
    waits = [wait for it in lab.blocks.values() if it.t > 6 and not it.error for wait in lab.waits(it)]
    share = sum(it <= 1 for it in waits) / len(waits)
    told = min(status.capacity_bytes_per_second for at, node, status in lab.statuses if node == 0 and 6 < at < 24) / 1e6
    return share < 0.5, (
        f"from 6 s on the leader was told at least {told:.1f} MB/s, and {share:.0%} of its confirmed blocks' copies were on time")


main(test)
