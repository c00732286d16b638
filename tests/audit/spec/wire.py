"""Sections 5 and 6: datagrams, their tags, and messages."""

import struct

from nacl import bindings

from spec.cluster import kdf
from spec.shreds import Malformed, Shred

MAX_DATAGRAM = 1452
VIEWS = range(5)
TREE, ANSWER, HALF_PROOF, MESSAGE = 0x00, 0x10, 0x11, 0x20
(
    PROBE, ALIVE, VIEW, ASK_SHREDS, ASK_HEADERS, ASK_TAIL,
    ASK_STATUS, NOTHING, HEADERS, TIP, ASK_VIEW,
) = range(1, 12)  # fmt: skip


class Link:
    """One validator's end of its authenticated link with another."""

    def __init__(self, cluster, key, peer):
        self.own, self.peer = bytes(key.verify_key), peer
        secret = bindings.crypto_scalarmult(
            bytes(key.to_curve25519_private_key()),
            bindings.crypto_sign_ed25519_pk_to_curve25519(peer),
        )
        material = cluster + b"".join(sorted((self.own, peer))) + secret
        self.pair_key = kdf("kestrel turbine v1 pair key", material)[:16]

    def _tag(self, sender, kind, body):
        covered = body if kind == MESSAGE else body.digest
        text = sender[:8] + covered + bytes([1, kind])
        return bindings.crypto_shorthash_siphash24(text, self.pair_key)

    def seal(self, kind, body):
        """The datagram that carries `body`: a Shred, or the bytes of a message."""
        return bytes([1, kind]) + self.own[:8] + self._tag(self.own, kind, body) + bytes(body)

    def open(self, datagram):
        """The kind and body of a datagram from the peer."""
        if not 18 < len(datagram) <= MAX_DATAGRAM or datagram[0] != 1:
            raise Malformed("a datagram of the wrong length or version")
        kind = datagram[1]
        if kind not in (*VIEWS, ANSWER, HALF_PROOF, MESSAGE):
            raise Malformed(f"a datagram of unknown kind {kind}")
        body = datagram[18:] if kind == MESSAGE else Shred.parse(datagram[18:])
        if datagram[2:18] != self.peer[:8] + self._tag(self.peer, kind, body):
            raise Malformed("a datagram with the wrong tag")
        return kind, body


def u64(*numbers):
    return struct.pack(f"<{len(numbers)}Q", *numbers)


def message(kind, word, rest=b""):
    return bytes([kind]) + u64(word) + rest


def split_message(body):
    return body[0], int.from_bytes(body[1:9], "little"), body[9:]


def bitmap(members, length):
    return sum(1 << member for member in members).to_bytes(length, "little")


def bits(data):
    number = int.from_bytes(data, "little")
    return {bit for bit in range(8 * len(data)) if number >> bit & 1}


def ask_shreds(slot, set_id, held, count):
    return u64(slot) + set_id + bitmap(held, 32) + bytes([count])


def encode_view(down, audience, far):
    down, audience, far = (bitmap(r, max(r, default=-1) // 8 + 1) for r in (down, audience, far))
    return struct.pack("<H", len(down)) + down + struct.pack("<H", len(audience)) + audience + far


def decode_view(view):
    """The ranks that are down, those in the audience (None if it is no shortcut), and the far."""
    parts = []
    for _ in range(2):
        end = 2 + int.from_bytes(view[:2], "little")
        parts.append(view[2:end])
        view = view[end:]
    return bits(parts[0]), bits(parts[1]) if parts[1] else None, bits(view)


def view_to_sign(cluster, slot, number, view):
    return b"kestrel v1 view." + cluster + u64(slot) + bytes([number]) + view
