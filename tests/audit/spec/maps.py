"""Section 6: relay maps, and the signed parts in which they travel."""

import math
import struct
import zlib
from dataclasses import astuple, dataclass, replace

from spec.shreds import Malformed, verifies

DEFAULT, FIRST_WAVE, LATER_WAVES = 0, 1, range(2, 8)
MAY_RELAY, MAY_BE_HEAD = 0x40, 0x80
_FIELDS = struct.Struct("<BBBHHB")
_RAW_DEFLATE = -15


@dataclass(frozen=True)
class Shape:
    relays: int
    shreds_per_set: int
    flags: int = 0

    @property
    def twice_to_relays(self):
        return bool(self.flags & 1)

    @property
    def ignores_stake(self):
        return bool(self.flags & 2)

    @property
    def has_bands(self):
        return bool(self.flags & 4)

    def certain(self, rules, k, r, number=0):
        """How many shreds of a set, from index 0, a first wave sends for certain."""
        full = rules.coding[0]
        spare = max(0, self.shreds_per_set - full)
        short = k + max(20 if number else 1, math.isqrt(spare * spare * k // full))
        return min(k + r, self.shreds_per_set if k == full else short)


@dataclass(frozen=True)
class RelayMap:
    id: int
    shape: Shape
    assignments: bytes
    rates: bytes = b""

    def limit(self, rank, link):
        """The lower of `link` and the member's rate code, in Mbit/s."""
        code = self.rates[rank] if self.rates else 0
        return min(link, ((8 + code % 8) << (code // 8)) // 8) if code else link

    def zone(self, rank):
        """The number of the member's zone, or None if the wave does not go to it."""
        number = self.assignments[rank] & 0x3F
        return number - 1 if number else None


def default_map(rules):
    n = len(rules.members)
    relays = min(65535, max(rules.protocol["fanout"], math.ceil(math.sqrt(n - 1))))
    return RelayMap(DEFAULT, Shape(relays, sum(rules.coding)), b"\xc1" * n)


@dataclass(frozen=True)
class Part:
    """As bytes, it is the rest of a `RelayMap` message."""

    slot: int
    id: int
    number: int
    count: int
    shape: Shape
    deflated: bytes
    signature: bytes = bytes(64)

    @classmethod
    def parse(cls, slot, rest):
        if len(rest) < 64 + _FIELDS.size:
            raise Malformed("a part of a map is cut short")
        map_id, number, count, *shape = _FIELDS.unpack_from(rest, 64)
        if not FIRST_WAVE <= map_id <= LATER_WAVES[-1] or number >= count or shape[2] > 7:
            raise Malformed("a part of a map has a field out of range")
        return cls(slot, map_id, number, count, Shape(*shape), rest[64 + _FIELDS.size :], rest[:64])

    def __bytes__(self):
        fields = _FIELDS.pack(self.id, self.number, self.count, *astuple(self.shape))
        return self.signature + fields + self.deflated

    def _message(self, cluster):
        return b"kestrel v2 map.." + cluster + struct.pack("<Q", self.slot) + bytes(self)[64:]

    def signed(self, cluster, key):
        return replace(self, signature=key.sign(self._message(cluster)).signature)

    def is_signed_by(self, cluster, key):
        return verifies(key, self._message(cluster), self.signature)


def _ranks(members, number, count):
    return range(members * number // count, members * (number + 1) // count)


def sign_map(cluster, key, slot, relay_map, count=1, level=9):
    """The parts of a map. Any `level` of compression will do, and 0 is none."""
    parts = []
    for number in range(count):
        ranks = _ranks(len(relay_map.assignments), number, count)
        span = slice(ranks.start, ranks.stop)
        inflated = relay_map.assignments[span] + relay_map.rates[span]
        deflated = zlib.compress(inflated, level, _RAW_DEFLATE)
        parts.append(Part(slot, relay_map.id, number, count, relay_map.shape, deflated))
    return [part.signed(cluster, key) for part in parts]


def join(parts, members):
    """The map whose parts these are, in any order, for an epoch of so many members."""
    parts = sorted(parts, key=lambda part: part.number)
    count, assignments, rates = len(parts), b"", b""
    if [(part.number, part.count) for part in parts] != [(p, count) for p in range(count)]:
        raise Malformed("a part of a map is missing")
    if count > math.ceil(members / 512):
        raise Malformed("a map has too many parts")
    for part in parts:
        inflater, length = (
            zlib.decompressobj(_RAW_DEFLATE),
            len(_ranks(members, part.number, count)),
        )
        try:
            inflated = inflater.decompress(part.deflated, 2 * length + 1)
        except zlib.error as error:
            raise Malformed("a part of a map does not inflate") from error
        if len(inflated) not in (length, 2 * length) or not inflater.eof:
            raise Malformed("a part of a map has the wrong number of assignments")
        assignments += inflated[:length]
        rates += inflated[length:].ljust(length, b"\0")
    return RelayMap(parts[0].id, parts[0].shape, assignments, rates if any(rates) else b"")
