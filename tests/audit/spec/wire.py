"""Sections 5 and 6: datagrams, their tags, and messages."""

import struct
from ipaddress import IPv6Address
from collections import namedtuple

from nacl import bindings
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from spec import coding
from spec.cluster import kdf
from spec.shreds import BareShred, Malformed, Shred

VERSION, MAX_DATAGRAM = 6, 1432
# The id of a relay map is added to these two kinds.
TREE, BARE = 0x00, 0x30
MESSAGE, ANSWER, HALF_PROOF = 0x20, 0x21, 0x22
FEED, GREETING, PUSH = 0x23, 0x24, 0x25
DIRECT, BARE_DIRECT = 0x08, 0x38
TO_HEAD = range(0x28, 0x2D)
HELLO, COOKIE, JOIN = 1, 2, 3
HELLO_LABEL = b"kestrel v4 hello"
# The kind of the first lap. As under any map, a node uses such a shred from any member (R1).
LATER_WAVE = TREE + 2
WHOLE_IN_TREES, BARE_IN_TREES = range(TREE, TREE + 8), range(BARE, BARE + 2)
IN_TREES = (*WHOLE_IN_TREES, *BARE_IN_TREES)
WHOLE = (*WHOLE_IN_TREES, ANSWER, HALF_PROOF, FEED, PUSH, DIRECT, *TO_HEAD)
ALL_BARE = (*BARE_IN_TREES, BARE_DIRECT)
(
    PROBE, ALIVE, RELAY_MAP, ASK_SHREDS, ASK_HEADERS, ASK_TAIL,
    ASK_STATUS, NOTHING, HEADERS, TIP, ASK_RELAY_MAP, _, CLOCK, SHOWN,
) = range(1, 15)  # fmt: skip
FOLLOW, OFFER, STATUS = 20, 21, 30
PATH_PROBE, PATH_ECHO = 40, 41
PART, VOTE = 16, 50
ASKING = (PROBE, ASK_SHREDS, ASK_HEADERS, ASK_TAIL, ASK_STATUS, ASK_RELAY_MAP, FOLLOW)
FULL, FREE, HELD = range(3)
_UNKNOWN, _LONGEST_BITMAP = 255, 1280

# There is a round trip, in ms, for each of 32 landmarks. What is unknown is None.
Report = namedtuple("Report", "round_trips delivery suspects limit flags", defaults=[0, 0])
# `done` has ranges of slots. `lacking` has, for each unfinished slot, the shreds lacking of each set.
Status = namedtuple("Status", "spare_mbit done lacking")


def map_id(kind):
    """The id of the relay map that a kind of `IN_TREES` names."""
    return kind - (BARE if kind in BARE_IN_TREES else TREE)


def seal_vote(pair_key: bytes, sender: bytes, process: int, number: int, vote: bytes) -> bytes:
    """What follows the receiver's process in a `Vote` (V4)."""
    key = kdf("kestrel turbine v7 vote key", pair_key + sender + u64(process))
    nonce = u64(number) + bytes(4)
    return u64(process, number) + bindings.crypto_aead_chacha20poly1305_ietf_encrypt(vote, None, nonce, key)


def parts(whole: bytes, r: int) -> list[bytes]:
    """The rest of each `Part` of the encoded message `whole` (W15)."""
    size = coding.PAYLOAD
    data = [whole[at : at + size].ljust(size, b"\0") for at in range(0, len(whole), size)]
    payloads = [*data, *coding.recovery(data, r)]
    return [struct.pack("<HBB", len(whole), r, i) + payload for i, payload in enumerate(payloads)]


class Link:
    """One validator's end of its authenticated link with another.

    `key` and `peer` are their transport keys. `names` has their two keys, if those are others.
    """

    CONTEXT = "kestrel turbine v1 pair key"

    def __init__(self, cluster, key, peer, names=None):
        self.own, self.peer = bytes(key.verify_key), peer
        secret = bindings.crypto_scalarmult(
            bytes(key.to_curve25519_private_key()),
            bindings.crypto_sign_ed25519_pk_to_curve25519(peer),
        )
        material = cluster + b"".join(sorted(names or (self.own, peer))) + secret
        self.pair_key = self._key = kdf(self.CONTEXT, material)[:16]
        self._own_sender, self._peer_sender = self.own[:8], peer[:8]

    def _tag(self, sender, kind, body):
        covered = body if kind == MESSAGE else body.digest
        text = sender + covered + bytes([VERSION, kind])
        return bindings.crypto_shorthash_siphash24(text, self._key)

    def seal(self, kind, body):
        """The datagram that carries `body`: a Shred, a BareShred, or the bytes of a message."""
        sender = self._own_sender
        return bytes([VERSION, kind]) + sender + self._tag(sender, kind, body) + bytes(body)

    def hello_tag(self, sender, words):
        """The tag of a `Hello` from the end with the transport key `sender` to the other."""
        text = sender[:8] + words + bytes([VERSION, GREETING])
        return bindings.crypto_shorthash_siphash24(text, self.pair_key)

    def open(self, datagram):
        """The kind and body of a datagram from the peer."""
        if not 18 < len(datagram) <= MAX_DATAGRAM or datagram[0] != VERSION:
            raise Malformed("a datagram of the wrong length or version")
        kind, body = datagram[1], datagram[18:]
        if kind in WHOLE:
            body = Shred.parse(body)
        elif kind in ALL_BARE:
            body = BareShred.parse(body)
        elif kind != MESSAGE:
            raise Malformed(f"a datagram of unknown kind {kind}")
        if datagram[2:18] != self._peer_sender + self._tag(self._peer_sender, kind, body):
            raise Malformed("a datagram with the wrong tag")
        return kind, body


class GuestLink(Link):
    """A follower's end of one path to an upstream."""

    CONTEXT = "kestrel turbine v4 guest pair key"

    def __init__(self, cluster, key, peer, path=0):
        super().__init__(cluster, key, peer)
        self._cluster, self._signer, self._path = cluster, key, u64(path)
        material = self.own + peer + self._path + self.pair_key
        self._key = kdf("kestrel turbine v4 path key", material)[:16]
        senders = kdf("kestrel turbine v4 path senders", material)
        self._own_sender, self._peer_sender = senders[:8], senders[8:16]

    def hello(self, serial, challenge, member=None):
        """`member` is this end's `Link` to the upstream, if both are validators."""
        words = self._path + u64(serial) + challenge
        signature = self._signer.sign(HELLO_LABEL + self._cluster + words).signature
        tag = member.hello_tag(self.own, words) if member else bytes(8)
        return greeting(HELLO, self.own, words, tag=tag, signature=signature)

    def join(self, answer, own=()):
        """The `Join` that returns the datagram of a `Cookie`, bound to the (IP, port)s in `own`."""
        words, cookie = answer[35:59], answer[59:67]

        def tag(address=b""):
            text = self._own_sender + words[8:] + cookie + address + bytes([VERSION, GREETING])
            return bindings.crypto_shorthash_siphash24(text, self._key)

        ips = [(IPv6Address(ip if ":" in ip else f"::ffff:{ip}"), port) for ip, port in own]
        bound = b"".join(tag(ip.packed + struct.pack("<H", port)) for ip, port in ips)
        return greeting(JOIN, self.own, words, cookie, tag(), bound.ljust(64, b"\0"))


def greeting(step, key, words, cookie=bytes(8), tag=bytes(8), signature=bytes(64)):
    """`words` are the path, the serial and the challenge."""
    return bytes([VERSION, GREETING, step]) + key + words + cookie + tag + signature


def is_hello(cluster, key, datagram, member):
    """Whether `datagram` is exactly a `Hello` that `key` has signed, with no tag or that of the link `member`."""
    words, signature = datagram[35:59], datagram[75:]
    tags = bytes(8), member.hello_tag(key, words)
    hellos = [greeting(HELLO, key, words, tag=tag, signature=signature) for tag in tags]
    if len(signature) != 64 or datagram not in hellos:
        return False
    try:
        VerifyKey(key).verify(HELLO_LABEL + cluster + words, signature)
    except BadSignatureError:
        return False
    return True


def u64(*numbers):
    return struct.pack(f"<{len(numbers)}Q", *numbers)


def message(kind, word, rest=b""):
    return bytes([kind]) + u64(word) + rest


def split_message(body):
    return body[0], int.from_bytes(body[1:9], "little"), body[9:]


def bitmap(members, length=None):
    length = max(members, default=-1) // 8 + 1 if length is None else length
    return sum(1 << member for member in members).to_bytes(length, "little")


def bits(data):
    number = int.from_bytes(data, "little")
    return {bit for bit in range(8 * len(data)) if number >> bit & 1}


def ask_shreds(slot, set_id, held, count):
    return u64(slot) + set_id + bitmap(held, 32) + bytes([count])


def encode_report(report):
    position = (_UNKNOWN if ms is None else min(254, ms // 2) for ms in report.round_trips)
    delivery = _UNKNOWN if report.delivery is None else report.delivery
    fixed = bytes(position).ljust(32, b"\xff") + bytes([delivery, report.limit, report.flags])
    return fixed + bitmap(report.suspects)


def decode_report(data):
    if not 35 <= len(data) <= 35 + _LONGEST_BITMAP or 100 < data[32] < _UNKNOWN or data[34] > 3:
        raise Malformed("a malformed report")
    round_trips = [None if byte == _UNKNOWN else 2 * byte for byte in data[:32]]
    delivery = None if data[32] == _UNKNOWN else data[32]
    return Report(round_trips, delivery, bits(data[35:]), data[33], data[34])


def _leb128(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + _leb128(number >> 7)


def encode_status(spare_mbit, slot, lacking):
    """The rest of a status that lacks so many shreds of each set of one slot."""
    entries = [slot, 4 * len(lacking) + 2, *(2 * ((shreds + 1) % 256) for shreds in lacking)]
    return struct.pack("<HHBB", spare_mbit, 0, 0, 0) + b"".join(map(_leb128, entries))


def decode_status(data):
    start = 14 if data[5:6] >= b"\x80" else 6
    rest, done, lacking = bytearray(data[start:]), [], {}

    def number():
        if not rest:
            raise Malformed("a status is cut short")
        byte = rest.pop(0)
        return byte if byte < 128 else byte - 128 + (number() << 7)

    def shreds():
        word = number()
        if word % 2 and len(rest) < 32:
            raise Malformed("a status is cut short")
        del rest[: word % 2 * 32]
        return (word // 2 - 1) % 256

    slot = number()
    while rest:
        count, kind = divmod(number(), 4)
        if kind == 1:
            done.append(range(slot, slot + count))
        elif kind > 1:
            first = number() if kind == 3 else 0
            lacking[slot] = {first + nth: shreds() for nth in range(count)}
        slot += count if kind < 2 else 1
    return Status(int.from_bytes(data[:2], "little"), done, lacking)
