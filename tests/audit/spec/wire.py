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

VERSION, MAX_DATAGRAM, LARGEST_DATAGRAM, HEAD = 7, 1452, 8972, 36
FRONT, BACK, WHOLE_FRAME, BARE_FRAME = range(0x7E, 0x82)
# What a probe has in place of its answer's process, features and width.
PADDING = bytes(17)
# Here a frame's kind is that of its whole shred, or `BARE` more for a bare one, or else `MESSAGE`.
# The id of a relay map is added to these two.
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
PART, RECEIPT, VOTE = 16, 17, 50
ASKING = (PROBE, ASK_SHREDS, ASK_HEADERS, ASK_TAIL, ASK_STATUS, ASK_RELAY_MAP, FOLLOW)
FULL, FREE, HELD = range(3)
_UNKNOWN, _LONGEST_BITMAP = 255, 1280

# There is a round trip, in ms, for each of 32 landmarks. What is unknown is None.
Report = namedtuple("Report", "round_trips delivery suspects")
# `done` has ranges of slots. `lacking` has, for each unfinished slot, the shreds lacking of each set.
Status = namedtuple("Status", "spare_mbit done lacking")


def map_id(kind):
    """The id of the relay map that a kind of `IN_TREES` names."""
    return kind - (BARE if kind in BARE_IN_TREES else TREE)


def probe(challenge: bytes, slot: int | None = None) -> bytes:
    """The rest of a `Probe`."""
    return challenge + PADDING + (b"" if slot is None else u64(slot))


def alive(challenge: bytes, report: bytes = b"", process: int = 0, features: int = 0, width: int = 1) -> bytes:
    """The rest of an `Alive`."""
    return challenge + u64(process, features) + bytes([width]) + report


def wants_report(probe: bytes) -> bool:
    return len(probe) > 8 + len(PADDING)


def frames(datagram: bytes) -> list[bytes]:
    """Each frame of a datagram, from its type on."""
    if not HEAD < len(datagram) <= LARGEST_DATAGRAM or datagram[0] != VERSION:
        raise Malformed("a datagram of the wrong length or version")
    if datagram[1] not in (*range(16), MESSAGE):
        raise Malformed(f"a datagram of unknown class {datagram[1]}")
    found, rest = [], datagram[HEAD:]
    while rest:
        length = int.from_bytes(rest[:2], "little")
        frame, rest = rest[2 : 2 + length], rest[2 + length :]
        if not 0 < length == len(frame) or (frame[0] >= WHOLE_FRAME and length < 9):
            raise Malformed("a frame of the wrong length")
        found.append(frame)
    return found


def split_frame(frame: bytes) -> tuple[int, bytes]:
    """A frame's kind, and its message or the bytes of its shred."""
    if frame[0] < WHOLE_FRAME:
        return MESSAGE, frame
    if frame[0] > BARE_FRAME or frame[10:11] != b"\0":
        raise Malformed("a frame of an unknown type or edition")
    return frame[9] + (BARE if frame[0] == BARE_FRAME else 0), frame[11:]


def halves(whole: bytes) -> tuple[bytes, bytes]:
    """The front and the back of a whole shred's frame (W10)."""
    return bytes([FRONT]) + whole[1:-1184], bytes([BACK]) + whole[1:9] + whole[-1184:]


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

    def _mac(self, text: bytes, ending: int) -> bytes:
        return bindings.crypto_shorthash_siphash24(text + bytes([VERSION, ending]), self._key)

    def _frame(self, sender: bytes, kind: int, body: bytes | Shred | BareShred) -> bytes:
        if kind == MESSAGE:
            return bytes(body)
        type_, route = (BARE_FRAME, kind - BARE) if kind >= BARE else (WHOLE_FRAME, kind)
        route = bytes([route, 0])
        return bytes([type_]) + self._mac(sender + body.digest + route, type_) + route + bytes(body)

    def _head_tag(self, head: bytes, frames: list[bytes]) -> bytes:
        covered = (struct.pack("<H", len(f)) + (f if f[0] < WHOLE_FRAME else f[:9]) for f in frames)
        return self._mac(head[:28] + b"".join(covered), MESSAGE)

    def frame(self, kind: int, body: bytes | Shred | BareShred) -> bytes:
        """The frame that carries `body`, from its type on."""
        return self._frame(self._own_sender, kind, body)

    def pack(self, frames: list[bytes], class_: int, ends: tuple[int, int] = (0, 0), number: int = 0, time: int = 0) -> bytes:
        """The datagram with these frames. `ends` are its `from` and its `to`."""
        head = bytes([VERSION, class_]) + self._own_sender + struct.pack("<II", *ends)
        head += u64(number)[:6] + struct.pack("<I", time)
        return head + self._head_tag(head, frames) + b"".join(struct.pack("<H", len(f)) + f for f in frames)

    def seal(self, kind, body):
        """The datagram, with no number, that carries `body`: a Shred, a BareShred, or the bytes of a message."""
        return self.pack([self.frame(kind, body)], MESSAGE if kind == MESSAGE else 0)

    def hello_tag(self, sender, words):
        """The tag of a `Hello` from the end with the transport key `sender` to the other."""
        text = sender[:8] + words + bytes([VERSION, GREETING])
        return bindings.crypto_shorthash_siphash24(text, self.pair_key)

    def open(self, datagram):
        """The kind and body of each frame of a datagram from the peer."""
        found, opened = frames(datagram), []
        if (datagram[2:10], datagram[28:HEAD]) != (self._peer_sender, self._head_tag(datagram, found)):
            raise Malformed("a datagram with the wrong tag")
        for frame in found:
            kind, body = split_frame(frame)
            if kind in WHOLE:
                body = Shred.parse(body)
            elif kind in ALL_BARE:
                body = BareShred.parse(body)
            elif kind != MESSAGE:
                raise Malformed(f"a shred of unknown kind {kind}")
            if frame != self._frame(self._peer_sender, kind, body):
                raise Malformed("a shred with the wrong tag")
            opened.append((kind, body))
        return opened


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
    fixed = bytes(position).ljust(32, b"\xff") + bytes([delivery])
    return fixed + bitmap(report.suspects)


def decode_report(data):
    if not 33 <= len(data) <= 33 + _LONGEST_BITMAP or 100 < data[32] < _UNKNOWN:
        raise Malformed("a malformed report")
    round_trips = [None if byte == _UNKNOWN else 2 * byte for byte in data[:32]]
    delivery = None if data[32] == _UNKNOWN else data[32]
    return Report(round_trips, delivery, bits(data[33:]))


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
