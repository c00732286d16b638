"""Sections 2 to 4: headers, Merkle trees, whole and bare shreds, and proofs of equivocation."""

import struct
from dataclasses import dataclass
from functools import cached_property

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from spec.coding import PAYLOAD, recovery, shape

GENESIS = (2**64 - 1, bytes(32))
_HEADER = struct.Struct("<QQHBBIB32s32s32s")
_PLACE = struct.Struct("<H32sB")
# The bytes of a header that a shred carries, and of a node in a Merkle path.
_SENT, _NODE = 89, 28
INDEX_AT = _SENT + 64
_SIGNED = _HEADER.size + 64


class Malformed(ValueError):
    """The bytes are not what the protocol says."""


def _hash(key, data):
    return blake3(data, key=key).digest()


def _leaf(payload):
    return _hash(b"kestrel turbine v1 merkle leaf..", payload)


def _node(left, right):
    return _hash(b"kestrel turbine v1 merkle node..", left[:_NODE] + right[:_NODE] + bytes(8))


def id_in(slot, digest):
    """The id of the set of `slot` whose header's hash starts like `digest`."""
    return digest[:24] + slot.to_bytes(8, "little")


def slot_in(set_id):
    return int.from_bytes(set_id[24:], "little")


def verifies(key, message, signature):
    try:
        VerifyKey(key).verify(message, signature)
    except BadSignatureError:
        return False
    return True


@dataclass(frozen=True)
class Header:
    slot: int
    parent_slot: int
    number: int
    k: int
    r: int
    length: int
    last: int
    previous: bytes
    signer: bytes
    merkle_root: bytes

    @classmethod
    def parse(cls, data):
        return cls(*_HEADER.unpack(data))

    def __bytes__(self):
        return _HEADER.pack(
            self.slot, self.parent_slot, self.number, self.k, self.r,
            self.length, self.last, self.previous, self.signer, self.merkle_root,
        )  # fmt: skip

    @cached_property
    def id(self):
        digest = _hash(b"kestrel turbine v1 set header...", bytes(self).ljust(128, b"\0"))
        return id_in(self.slot, digest)

    def message(self, cluster):
        """What the leader signs."""
        return b"kestrel v1 set.." + cluster + self.id

    def well_formed(self):
        if self.number == 0 and self.parent_slot == GENESIS[0]:
            is_linked = self.previous == GENESIS[1]
        else:
            is_linked = slot_in(self.previous) == (self.slot if self.number else self.parent_slot)
        return (
            self.slot != GENESIS[0]
            and (self.parent_slot < self.slot or self.parent_slot == GENESIS[0])
            and min(self.k, self.r) >= 1
            and self.k + self.r <= 256
            and self.length <= PAYLOAD * self.k
            and self.last in (0, 1)
            and is_linked
        )


def conflict(a, b):
    """The number of the first rule of section 3 by which two headers conflict, or None."""
    if a.slot != b.slot or a.signer != b.signer or a == b:
        return None
    a, b = sorted((a, b), key=lambda header: header.number)
    rules = (
        a.number == b.number,
        a.parent_slot != b.parent_slot,
        bool(a.last),
        a.number + 1 == b.number and b.previous != a.id,
    )
    return rules.index(True) + 1 if any(rules) else None


@dataclass(frozen=True)
class Shred:
    header: Header
    signature: bytes
    index: int
    path: bytes
    payload: bytes

    @classmethod
    def parse(cls, data):
        if len(data) <= INDEX_AT:
            raise Malformed("a shred is cut short")
        count, index = data[18] + data[19], data[INDEX_AT]
        depth = (count - 1).bit_length()
        if len(data) != INDEX_AT + 1 + _NODE * depth + PAYLOAD or index >= count:
            raise Malformed("a shred's length or index does not fit its set")
        path, payload = data[INDEX_AT + 1 : -PAYLOAD], data[-PAYLOAD:]
        top = _leaf(payload)
        for height in range(depth):
            sibling = path[_NODE * height : _NODE * (height + 1)]
            top = _node(sibling, top) if index >> height & 1 else _node(top, sibling)
        header = Header.parse(data[:_SENT] + top)
        if not header.well_formed():
            raise Malformed("a shred's header is malformed")
        return cls(header, data[_SENT:INDEX_AT], index, path, payload)

    def __bytes__(self):
        fixed = bytes(self.header)[:_SENT] + self.signature + bytes([self.index])
        return fixed + self.path + self.payload

    @cached_property
    def digest(self):
        named = self.header.id + self.signature + bytes([self.index])
        return _hash(b"kestrel turbine v1 shred digest.", named.ljust(128, b"\0"))

    @property
    def bare(self):
        header = self.header
        return BareShred(header.number, header.id, self.index, self.payload)


@dataclass(frozen=True)
class BareShred:
    number: int
    set_id: bytes
    index: int
    payload: bytes

    @classmethod
    def parse(cls, data):
        if len(data) != _PLACE.size + PAYLOAD:
            raise Malformed("a bare shred of the wrong length")
        return cls(*_PLACE.unpack_from(data), data[_PLACE.size :])

    def __bytes__(self):
        return _PLACE.pack(self.number, self.set_id, self.index) + self.payload

    @property
    def slot(self):
        return slot_in(self.set_id)

    @property
    def digest(self):
        return bytes(self)[: _PLACE.size] + _leaf(self.payload)

    @property
    def bare(self):
        return self


def data_payloads(data, k):
    padded = data.ljust(k * PAYLOAD, b"\0")
    return [padded[at : at + PAYLOAD] for at in range(0, len(padded), PAYLOAD)]


def encode(data, k, r):
    """All the payloads of a set that holds `data`."""
    payloads = data_payloads(data, k)
    return payloads + recovery(payloads, r)


def sign_set(key, cluster, payloads, **fields):
    """The shreds of a set, whatever its payloads and header fields are."""
    depth = (len(payloads) - 1).bit_length()
    levels = [[_leaf(p) for p in payloads] + [bytes(32)] * (2**depth - len(payloads))]
    for _ in range(depth):
        levels.append([_node(*pair) for pair in zip(levels[-1][::2], levels[-1][1::2])])
    fields.setdefault("signer", bytes(key.verify_key))
    header = Header(merkle_root=levels[-1][0], **fields)
    signature = key.sign(header.message(cluster)).signature

    def path(index):
        return b"".join(levels[height][index >> height ^ 1][:_NODE] for height in range(depth))

    return [Shred(header, signature, i, path(i), payload) for i, payload in enumerate(payloads)]


def cut(rules, key, slot, parent, data, spoil=None):
    """A block as a list of sets, each a list of shreds.

    A dishonest leader passes `spoil(fields, payloads)`, which may change both before each signing.
    """
    parent_slot, previous = parent or GENESIS
    sets = []
    for number in range(len(data) // rules.set_bytes + 1):
        piece = data[number * rules.set_bytes : (number + 1) * rules.set_bytes]
        k, r = shape(len(piece), rules.coding)
        fields = dict(
            slot=slot, parent_slot=parent_slot, number=number, k=k, r=r,
            length=len(piece), last=int(len(piece) < rules.set_bytes), previous=previous,
        )  # fmt: skip
        payloads = encode(piece, k, r)
        if spoil:
            spoil(fields, payloads)
        sets.append(sign_set(key, rules.id, payloads, **fields))
        previous = sets[-1][0].header.id
    return sets


def in_the_name_of(signer):
    """A `spoil` by which each header names a signer whose key did not sign it."""
    return lambda fields, payloads: fields.update(signer=signer)


def make_proof(first, second):
    return b"\2" + struct.pack("<H", len(bytes(first))) + bytes(first) + bytes(second)


def check_proof(rules, encoded):
    """The two shreds of a sound proof. Raises Malformed for anything else."""
    start = {b"\2": 1, b"\3": 1 + 2 * _SIGNED}.get(encoded[:1])
    if start is None or len(encoded) < start + 2:
        raise Malformed("a proof of an unknown format")
    split = start + 2 + int.from_bytes(encoded[start : start + 2], "little")
    pair = Shred.parse(encoded[start + 2 : split]), Shred.parse(encoded[split:])
    own = [(shred.header, shred.signature) for shred in pair]
    apart = [encoded[at : at + _SIGNED] for at in range(1, start, _SIGNED)]
    rivals = [(Header.parse(each[:-64]), each[-64:]) for each in apart] or own
    for (header, _), shred in zip(rivals, pair):
        fits = (header.slot, header.signer) == (shred.header.slot, shred.header.signer)
        if not header.well_formed() or not fits or conflict(header, shred.header):
            raise Malformed("a shred is not of its header's version")
    if not conflict(rivals[0][0], rivals[1][0]):
        raise Malformed("the headers do not conflict")
    leader = rules.leader_key(pair[0].header.slot)
    is_signed = all(verifies(leader, h.message(rules.id), by) for h, by in own + rivals)
    if pair[0].header.signer != leader or not is_signed:
        raise Malformed("the slot's leader did not sign both shreds")
    return pair
