"""Section 7, up to the layout: the zones of a wave, and each member's budget and duty."""

from collections import namedtuple
from itertools import accumulate

from spec.cluster import NOT_LIMITED
from spec.coding import ceil_div
from spec.maps import MAY_BE_HEAD, MAY_RELAY

ONE = 2**32
UNLIMITED = 2**128

# `members` and `able` are ranks, and `relays` and `leaves` are the document's F and L.
Zone = namedtuple("Zone", "members able relays leaves")


def _by_link(rules, link):
    bits = rules.slot_ms * 10 * rules.protocol["link_cap_percent"]
    per_mbit = bits * ONE // (16 * rules.max_block_bytes)
    return min((10_000 if link == NOT_LIMITED else link) * per_mbit, len(rules.members) * ONE)


def _limits(rules, relay_map):
    """Each member's limit by its link, and by its stake."""
    whole = len(rules.members) * ONE

    def limits(rank, member):
        by_stake = max(1, 256 * whole * member.stake // rules.total_stake) if member.stake else 0
        link = rules.credible_link(member)
        return _by_link(rules, relay_map.limit(rank, link) if relay_map else link), by_stake

    return [limits(rank, member) for rank, member in enumerate(rules.members)]


def budgets(rules, lift=ONE, relay_map=None):
    """Each member's budget, before any stretching."""
    return [min(by_link, by_stake * lift // ONE) for by_link, by_stake in _limits(rules, relay_map)]


def _share_out(total, ranks, cap, weight):
    """Divides `total` among `ranks`. `cap` takes a rank and the document's `raised`."""
    factor, shares = ONE, {}

    def raised(x):
        return max(1, x) * factor // ONE

    while sum((caps := {i: min(ONE, cap(i, raised)) for i in ranks}).values()) < total:
        factor += factor // 16
    while True:
        weights = sum(weight[i] for i in caps)
        capped = [i for i in caps if total * weight[i] >= caps[i] * weights]
        if not capped:
            break
        shares |= {i: caps.pop(i) for i in capped}
        total -= sum(shares[i] for i in capped)
    for i, upto in zip(caps, accumulate(weight[i] for i in caps)):
        shares[i] = total * upto // weights - total * (upto - weight[i]) // weights
    return shares


class Duty:
    """`zones` is by zone number, and `head_chance` and `relay_chance` are by rank."""

    def __init__(self, rules, leader, relay_map):
        self._rules, self._map = rules, relay_map
        self._others = [i for i in range(len(rules.members)) if i != leader]
        self.zones = self._size_zones()
        times = 2 if relay_map.shape.twice_to_relays else 1
        self._copies = sum(
            ceil_div(4 * times * zone.relays, 3) if zone.leaves else len(zone.members)
            for zone in self.zones.values()
        )
        self._budget = self._budgets()
        self._weight = [1 if relay_map.shape.ignores_stake else m.stake for m in rules.members]
        head = self._head_chances()
        self.head_chance = [head.get(i, 0) for i in range(len(rules.members))]
        relay = {i: c for z in self.zones.values() for i, c in self._relay_chances(z).items()}
        self.relay_chance = [relay.get(i, 0) for i in range(len(rules.members))]

    def _may(self, bits, ranks):
        return [
            i for i in ranks if self._map.assignments[i] & bits and self._rules.members[i].stake
        ]

    def _size_zones(self):
        recipients = [i for i in self._others if self._map.zone(i) is not None]
        zones, n = {}, len(recipients)
        for number in sorted({self._map.zone(i) for i in recipients}):
            members = [i for i in recipients if self._map.zone(i) == number]
            able, m = self._may(MAY_RELAY, members), len(members)
            wanted = max(1, (self._map.shape.relays * m + n // 2) // n)
            relays = m if m <= max(3, wanted) or not able else min(wanted, len(able))
            zones[number] = Zone(members, able, relays, m - relays)
        return zones

    def _budgets(self):
        willing = self._may(MAY_RELAY | MAY_BE_HEAD, self._others)
        needed = (self._copies + sum(zone.leaves for zone in self.zones.values())) * ONE * 9 // 8
        limits = _limits(self._rules, self._map)
        share = needed * self._share(max(1, len(willing))) // ONE
        common = _by_link(self._rules, self._rules.common_link()) * 3 // 2
        carried = min(common, needed * 9 // max(54, len(willing)))

        def usable(lift):
            most = share if lift < 4 * ONE else max(share, carried)
            return sum(min(limits[i][0] * 3 // 2, limits[i][1] * lift // ONE, most) for i in willing)

        lift, least = ONE, 16 * ONE if self._map.shape.ignores_stake else ONE
        wanted = min(needed, usable(UNLIMITED))
        while lift < least or usable(lift) < wanted:
            lift += lift // 16
        budget = budgets(self._rules, lift, self._map)
        offered = sum(budget[i] for i in willing)
        if 0 < offered < needed:
            return [min(needed, b * needed // offered) for b in budget]
        return budget

    def _spare(self, rank):
        if not (zone := self.zones.get(self._map.zone(rank))):
            return ONE
        offered = max(1, sum(self._budget[i] for i in zone.able))
        return max(0, ONE - zone.leaves * ONE * ONE // offered)

    def _share(self, count):
        return max(int(self._rules.protocol["duty_cap_percent"] / 100 * ONE), 3 * ONE // 2 // count)

    def _head_chances(self):
        heads, work = self._may(MAY_BE_HEAD, self._others), max(1, self._copies) * ONE

        def cap(i, raised):
            return raised(min(self._share(len(heads)), self._budget[i] * self._spare(i) // work))

        return _share_out(ONE, heads, cap, self._weight) if heads else {}

    def _relay_chances(self, zone):
        if not zone.leaves:
            return dict.fromkeys(zone.members, ONE)

        def cap(i, raised):
            left = max(0, raised(self._budget[i]) - self.head_chance[i] * self._copies)
            return zone.relays * min(raised(self._share(len(zone.able))), left // zone.leaves)

        return _share_out(zone.relays * ONE, zone.able, cap, self._weight)
