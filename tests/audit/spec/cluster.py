"""Section 1: members, ranks, slots, the leader schedule, landmarks and links."""

import struct
from dataclasses import dataclass

from blake3 import blake3

PROTOCOL_DEFAULTS = {
    "coding": "128:128",
    "fanout": 200,
    "duty_cap_percent": 2.0,
    "link_cap_percent": 40,
    "sets_per_tree": 16,
    "bare_shreds": True,
}
NOT_LIMITED = 2**32 - 1


def kdf(context, data):
    return blake3(data, derive_key_context=context).digest()


@dataclass(frozen=True)
class Member:
    key: bytes
    stake: int
    address: str
    link_mbit: int

    @property
    def link(self):
        return self.link_mbit or NOT_LIMITED


class Rules:
    """What a validator file, given as a dictionary, fixes. `members` is in order of rank.

    With `in_last_lane`, each "slot" is a place in that lane, and the next is `stride` further on.
    """

    def __init__(self, file, in_last_lane=False):
        self.id = bytes.fromhex(file["cluster"])
        self.genesis_ms = file["genesis_unix_ms"]
        self.slot_ms = file["slot_ms"]
        self.lanes = file.get("lanes", 1)
        self.stride = self.lanes if in_last_lane else 1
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
        self.follows_consensus = file.get("schedule") == "consensus"
        # The keys that clients have named: lists by an epoch's first slot, and one for each slot.
        self.epoch_leaders, self.slot_leaders = {}, {}
        self.total_stake = sum(member.stake for member in self.members)
        self._staked = [member for member in self.members if member.stake]
        self._median_link = self._link_quantile(lambda member: member.stake, 2)
        self._fast_link = self._link_of_the_fastest_third()

    def settings_digest(self):
        protocol, (data, recovery) = self.protocol, self.coding
        values = struct.pack(
            "<10Q",
            self.follows_consensus | protocol.get("stripes", self.lanes > 1) << 1,
            0 if self.follows_consensus else self.genesis_ms,
            self.slot_ms,
            self.max_block_bytes,
            data,
            data + recovery,
            protocol["fanout"],
            int(protocol["duty_cap_percent"] / 100 * 2**32),
            protocol["link_cap_percent"],
            protocol["sets_per_tree"],
        )
        if self.lanes > 1:
            values += struct.pack("<2Q", self.lanes, 1)
        return kdf("kestrel turbine v4 settings digest", values)[:8]

    def epoch_digest(self):
        """The digest of the first epoch."""
        parts = [struct.pack("<2Q", self.max_block_bytes, len(self.members))]
        parts += [m.key + struct.pack("<QI", m.stake, m.link_mbit) for m in self.members]
        parts += [self.members[rank].key for rank in self.leaders]
        return kdf("kestrel turbine v4 epoch digest", b"".join(parts))[:8]

    def seed(self, context, slot, cluster=None):
        material = (cluster or self.id) + struct.pack("<Q", slot)
        return int.from_bytes(kdf(context, material)[:16], "little")

    def _by_stake(self, draw):
        point = draw % self.total_stake
        for rank, member in enumerate(self.members):
            point -= member.stake
            if point < 0:
                return rank

    def leader(self, slot):
        """The rank of the slot's leader, which the validator file must list."""
        return self.rank_of[self.leader_key(slot)]

    def leader_key(self, slot):
        if slot in self.slot_leaders:
            return self.slot_leaders[slot]
        if begun := [first for first in list(self.epoch_leaders) if first <= slot]:
            leaders = self.epoch_leaders[max(begun)]
            return leaders[(slot - max(begun)) % len(leaders)]
        if self.leaders:
            return self.members[self.leaders[slot % len(self.leaders)]].key
        return self.members[self._by_stake(self.seed("kestrel turbine v1 leader", slot))].key

    def landmarks(self):
        """The ranks of the landmarks, in order."""
        draws = (self.seed("kestrel turbine v2 landmarks", n, bytes(32)) for n in range(256))
        ranks = (x % len(self._staked) if n % 2 else self._by_stake(x) for n, x in enumerate(draws))
        return list(dict.fromkeys(ranks))[:32]

    def _link_quantile(self, weight, n):
        def weight_up_to(link):
            return sum(weight(member) for member in self._staked if member.link <= link)

        links = {member.link for member in self._staked}
        return min(link for link in links if n * weight_up_to(link) >= weight_up_to(NOT_LIMITED))

    def _link_of_the_fastest_third(self):
        def stake_from(link):
            return sum(member.stake for member in self._staked if member.link >= link)

        links = {member.link for member in self._staked}
        return max(link for link in links if 3 * stake_from(link) >= self.total_stake)

    def credible_link(self, member):
        return min(member.link, self._fast_link, 2 * self._median_link)

    def common_link(self):
        by_key = self._link_quantile(lambda member: 1, 2)
        slowest_tenth = self._link_quantile(lambda member: member.stake, 10)
        return min(max(by_key, slowest_tenth), self._median_link)

    def start_of(self, slot):
        """When the slot starts, in seconds since the Unix epoch."""
        return (self.genesis_ms + slot // self.stride * self.slot_ms) / 1000

    def slot_at(self, seconds):
        return (int((seconds * 1000 - self.genesis_ms) // self.slot_ms) + 1) * self.stride - 1
