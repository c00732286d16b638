"""A stranger who floods one node with junk, and the kernel's count of what reached its socket."""

import math
import random
import struct
import subprocess
import threading
import time
from dataclasses import replace
from pathlib import Path

from harness import PATIENCE
from spec import shreds, wire

_KINDS, _RATE_OF_A_SENDER = 1024, 80_000
# So that even the slowest second, whose length is overstated, has enough.
_MARGIN = 16 / 15


def _junk(cluster, victim, chance):
    """Nine in ten are the dearest junk: a member's datagram in which a whole shred has been altered.

    No two share a payload or a path, so each must be hashed to the top. The rest are altered bare
    shreds, and random bytes.
    """
    full = shreds.cut(cluster.rules, cluster.keys[0], 0, None, bytes(cluster.rules.set_bytes))[0]
    others = (key for n, key in enumerate(cluster.keys) if n != victim.index)
    links = [wire.Link(cluster.rules.id, key, cluster.key(victim.index)) for key in others]

    def altered(type_, kind, shred):
        frame = bytes([type_]) + chance.randbytes(8) + bytes([kind, 0]) + bytes(shred)
        return chance.choice(links).pack([frame], 0)

    for at in range(_KINDS):
        if at % 20 == 19:
            bare = replace(chance.choice(full).bare, set_id=chance.randbytes(32))
            yield altered(wire.BARE_FRAME, 1, bare)
            continue
        if at % 20 == 9:
            yield chance.randbytes(chance.randint(1, wire.MAX_DATAGRAM))
            continue
        model = chance.choice(full)
        shred = replace(
            model,
            header=replace(model.header, number=chance.randrange(60)),
            path=chance.randbytes(len(model.path)),
            payload=chance.randbytes(len(model.payload)),
        )
        yield altered(wire.WHOLE_FRAME, wire.TREE, shred)


def _socket_drops(port):
    rows = (line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:])
    return sum(int(row[-1]) for row in rows if row[1].endswith(f":{port:04X}"))


class Flood:
    """While entered, and for PATIENCE at most, sends `least` a second or more. Loss spares it."""

    def __init__(self, cluster, victim, least):
        self._cluster, self._victim, self._least = cluster, victim, least
        self._port, self._program = cluster.base_port + victim.index, cluster.folder / "flood"
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-o", self._program, source], check=True)
        self._over = threading.Event()

    def __enter__(self):
        rate = self._least * _MARGIN
        count = math.ceil(rate / _RATE_OF_A_SENDER)
        self._senders = [self._start(number, rate / count) for number in range(count)]
        self._samples = [self._sample()]
        self._sampler = threading.Thread(target=self._keep_sampling)
        self._sampler.start()
        return self

    def __exit__(self, *_):
        self._over.set()
        self._sampler.join()
        for sender in self._senders:
            sender.kill()
            sender.wait()
        # The longest that each interval can have been, so that no rate is overstated.
        pairs = zip(self._samples, self._samples[1:])
        rates = [(b - a) / (end - start) for (start, a, _), (_, b, end) in pairs]
        counters = self._victim.status().counters
        flaws = "unauthenticated", "malformed", "unknown_version"
        self._victim.note(
            "flood",
            least=self._least,
            rates=rates,
            arrived=self._cluster.network.counters()["junk"],
            overflowed=_socket_drops(self._port),
            refused=sum(n for what, n in counters.items() if any(f in what for f in flaws)),
        )

    def _start(self, number, rate):
        rules = self._cluster.rules
        arguments = self._port, rate, PATIENCE, rules.genesis_ms, rules.slot_ms, number
        junk = _junk(self._cluster, self._victim, random.Random(number))
        sender = subprocess.Popen([self._program, *map(str, arguments)], stdin=subprocess.PIPE)
        with sender.stdin as pipe:
            pipe.write(b"".join(struct.pack("<H", len(datagram)) + datagram for datagram in junk))
        return sender

    def _sample(self):
        return time.monotonic(), self._cluster.network.counters()["junk"], time.monotonic()

    def _keep_sampling(self):
        while not self._over.wait(1):
            self._samples.append(self._sample())
