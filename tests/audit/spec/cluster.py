"""Section 1: members, ranks, slots and the leader schedule."""

import struct
from dataclasses import dataclass

from blake3 import blake3

PROTOCOL_DEFAULTS = {
    "coding": "128:128",
    "fanout": 200,
    "duty_cap_percent": 2.0,
    "link_cap_percent": 60,
    "sets_per_tree": 1,
}


def kdf(context, data):
    return blake3(data, derive_key_context=context).digest()


@dataclass(frozen=True)
class Member:
    key: bytes
    stake: int
    address: str
    link_mbit: int


class Rules:
    """What a validator file, given as a dictionary, fixes. `members` is in order of rank."""

    def __init__(self, file):
        self.id = bytes.fromhex(file["cluster"])
        self.genesis_ms = file["genesis_unix_ms"]
        self.slot_ms = file["slot_ms"]
        self.max_block_bytes = file["max_block_bytes"]
        self.protocol = PROTOCOL_DEFAULTS | file.get("protocol", {})
        self.coding = tuple(map(int, self.protocol["coding"].split(":")))
        self.set_bytes = 1024 * self.coding[0]
        members = (
            Member(bytes.fromhex(v["key"]), v["stake"], v["address"], v["link_mbit"])
            for v in file["validator"]
        )
        self.members = sorted(members, key=lambda member: (-member.stake, member.key))
        self.rank_of = {member.key: rank for rank, member in enumerate(self.members)}
        self.leaders = [self.rank_of[bytes.fromhex(key)] for key in file.get("leaders", [])]

    def seed(self, context, slot):
        return int.from_bytes(kdf(context, self.id + struct.pack("<Q", slot))[:16], "little")

    def leader(self, slot):
        """The rank of the slot's leader."""
        if self.leaders:
            return self.leaders[slot % len(self.leaders)]
        point = self.seed("kestrel turbine v1 leader", slot) % sum(m.stake for m in self.members)
        for rank, member in enumerate(self.members):
            point -= member.stake
            if point < 0:
                return rank

    def start_of(self, slot):
        """When the slot starts, in seconds since the Unix epoch."""
        return (self.genesis_ms + slot * self.slot_ms) / 1000

    def slot_at(self, seconds):
        return int((seconds * 1000 - self.genesis_ms) // self.slot_ms)
