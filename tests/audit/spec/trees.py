"""Section 7, from the layout on: the relay tree of each shred, and what R1 sends down it."""

from bisect import bisect_right
from collections import namedtuple
from itertools import accumulate

from spec import maps, wire
from spec.coding import ceil_div
from spec.duty import ONE, Duty

_WORD = 2**64
_STEPS = (0x9E3779B97F4A7C15, 0x6A09E667F3BCC909, 0xBB67AE8584CAA73B)

# `parents` is by rank, with None for the leader and for those that the shred does not reach.
Tree = namedtuple("Tree", "head parents with_duty")


def _mix(x, n):
    z = (x + (n + 1) * 0x9E3779B97F4A7C15) % _WORD
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % _WORD
    z = (z ^ z >> 27) * 0x94D049BB133111EB % _WORD
    return z ^ z >> 31


def _scale(x, n):
    return x * n >> 64


def _holder(order, chances, point):
    """The member whose stretch holds `point`, or None."""
    at = bisect_right(list(accumulate(chances[i] for i in order)), point)
    return order[at] if at < len(order) else None


class Trees:
    """The trees of one slot under one map, or under its default map. Members are named by rank."""

    def __init__(self, rules, slot, relay_map=None):
        self._rules, self.map = rules, relay_map or maps.default_map(rules)
        self.leader = rules.leader(slot)
        self.duty = Duty(rules, self.leader, self.map)
        hi, lo = divmod(rules.seed("kestrel turbine v1 trees", slot), _WORD)
        self._seed = _mix(hi, self.map.id)
        order = [i for i in range(len(rules.members)) if i != self.leader]
        for p in range(1, len(order)):
            q = _scale(_mix(_mix(lo, self.map.id), p), p + 1)
            order[p], order[q] = order[q], order[p]
        self._order = sorted(
            order, key=lambda i: 63 if self.map.zone(i) is None else self.map.zone(i)
        )

    def tree(self, number, index):
        group = number if self.map.id > 1 else number // self._rules.protocol["sets_per_tree"]
        band = index // 2 + 8 if self.map.shape.has_bands and index >= 16 else index
        draw = [(_mix(self._seed, 3 * group + c) + band * _STEPS[c]) % _WORD for c in range(3)]
        drawn = _holder(self._order, self.duty.head_chance, draw[0] >> 32)
        head = self.leader if drawn is None else drawn
        parents, with_duty = [None] * len(self._rules.members), set()
        for zone in self.duty.zones.values():
            order, count = [i for i in self._order if i in zone.members], zone.relays
            points = ((draw[1] >> 32) + j * ONE for j in range(count))
            relays = [_holder(order, self.duty.relay_chance, point) for point in points]
            with_duty.update(relays if zone.leaves else ())
            x = _scale(draw[2], len(order) * count)
            for place, member in enumerate(order):
                turn = (place - x // count) % len(order)
                leaf_parent = relays[(turn * count + x % count) // len(order)]
                parents[member] = head if member in relays else leaf_parent
        if drawn is not None:
            parents[head] = self.leader
            with_duty.add(head)
        return Tree(head, parents, with_duty)

    def hop(self, shred, rank):
        """The kind and the body in which the member of this rank is to get a shred (R1)."""
        is_whole = (
            rank in self.tree(shred.header.number, shred.index).with_duty
            or self.map.id in maps.LATER_WAVES
            or shred.index % ceil_div(shred.header.k, 6) == 0
            or not self._rules.protocol["bare_shreds"]
        )
        return (
            (wire.TREE + self.map.id, shred) if is_whole else (wire.BARE + self.map.id, shred.bare)
        )
