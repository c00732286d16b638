"""Section 7: each member's duty, and the relay tree of each shred."""

from bisect import bisect_right
from itertools import accumulate
from math import ceil, sqrt

ONE = 2**32
_WORD = 2**64
_STEPS = (0x9E3779B97F4A7C15, 0x6A09E667F3BCC909, 0xBB67AE8584CAA73B)


def _mix(x, n):
    z = (x + (n + 1) * 0x9E3779B97F4A7C15) % _WORD
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % _WORD
    z = (z ^ z >> 27) * 0x94D049BB133111EB % _WORD
    return z ^ z >> 31


def _scale(x, n):
    return x * n >> 64


def _fill(total, tiers, limit, stake):
    """Each rank's share of `total`, or None if the limits cannot hold it."""
    share = [0] * len(stake)
    for tier in tiers:
        while tier:
            weight = sum(stake[i] for i in tier)
            capped = [i for i in tier if total * stake[i] >= limit[i] * weight]
            if not capped:
                for i, upto in zip(tier, accumulate(stake[i] for i in tier)):
                    share[i] = total * upto // weight - total * (upto - stake[i]) // weight
                return share
            for i in capped:
                share[i] = limit[i]
                total -= limit[i]
            tier = [i for i in tier if i not in capped]
    return None if total > 0 else share


class Trees:
    """The trees of one slot under one view. Members are named by rank."""

    def __init__(self, rules, slot, down=(), audience=None, far=()):
        self._rules, self._shortcut = rules, audience is not None
        self.leader = rules.leader(slot)
        self._others = [i for i in range(len(rules.members)) if i != self.leader]
        self._able = [i for i in self._others if rules.members[i].stake]
        self._order = [i for i in self._others if audience is None or i in audience]
        able = [i for i in self._able if i in self._order]
        tiers = [[i for i in able if i not in down and (i in far) == is_far] for is_far in (0, 1)]
        tiers.append([i for i in able if i in down])
        members, fanout = len(self._order), 0 if self._shortcut else rules.protocol["fanout"]
        self._relays = min(len(able), max(fanout, ceil(sqrt(members))))
        duty = self._relays and self._duty(tiers)
        self.relay_chance, self.head_chance = duty or ([0] * len(rules.members),) * 2
        self._relays = self._relays if duty else 0
        self._hi, lo = divmod(rules.seed("kestrel turbine v1 trees", slot), _WORD)
        for p in range(1, members):
            q = _scale(_mix(lo, p), p + 1)
            self._order[p], self._order[q] = self._order[q], self._order[p]

    def _budgets(self):
        rules, most = self._rules, len(self._others) * ONE
        stream = (rules.max_block_bytes // rules.set_bytes + 1) * sum(rules.coding) * 1452 * 8
        per_mbit = rules.slot_ms * 10 * rules.protocol["link_cap_percent"] * ONE // stream
        links = {i: rules.members[i].link_mbit for i in self._able}
        budget = {i: max(1, min(most, m * per_mbit)) if m else most for i, m in links.items()}
        needed, offered = most * 23 // 20, sum(budget.values())
        return {i: b * needed // offered for i, b in budget.items()} if offered < needed else budget

    def _duty(self, tiers):
        """The relay and head chances, or None if a shortcut's audience cannot carry them."""
        relays, leaves = self._relays, len(self._order) - self._relays
        spread = leaves + 2 * relays if leaves > relays else leaves
        stake = [member.stake for member in self._rules.members]
        share = int(self._rules.protocol["duty_cap_percent"] / 100 * ONE)
        share = max(share, 3 * ONE // 2 // len(self._able))
        cap = min(ONE, share * len(self._others) // len(self._order))
        budget = self._budgets()
        while True:
            limit = {
                i: min(ONE, cap * relays, b * relays // spread if spread else ONE)
                for i, b in budget.items()
            }
            if relay := _fill(relays * ONE, tiers, limit, stake):
                limit = {
                    i: min(cap, (b - relay[i] * leaves // relays) // relays)
                    for i, b in budget.items()
                }
                if head := _fill(ONE, tiers, limit, stake):
                    return relay, head
            if self._shortcut:
                return None
            budget = {i: b + b // 8 + 1 for i, b in budget.items()}

    def _holder(self, chances, point):
        return self._order[bisect_right(list(accumulate(chances[i] for i in self._order)), point)]

    def parents(self, number, index):
        """Each member's parent in the tree of one shred; None for the leader and the unreached."""
        parents = [None] * len(self._rules.members)
        members, count = len(self._order), self._relays
        if not count:
            return [self.leader if i in self._order else None for i in range(len(parents))]
        group = number // self._rules.protocol["sets_per_tree"]
        draw = [(_mix(self._hi, 3 * group + c) + index * _STEPS[c]) % _WORD for c in range(3)]
        head = self._holder(self.head_chance, draw[0] >> 32)
        relays = [self._holder(self.relay_chance, (draw[1] >> 32) + j * ONE) for j in range(count)]
        x = _scale(draw[2], members * count)
        for place, member in enumerate(self._order):
            turn = (place - x // count) % members
            leaf_parent = relays[(turn * count + x % count) // members]
            parents[member] = head if member in relays else leaf_parent
        parents[head] = self.leader
        return parents
