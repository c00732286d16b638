"""Judges a record, and never talks to a node. Each rule yields a sentence for each violation.

A block is named by its id in hexadecimal, and genesis by "". Its *place* is `slot * lanes + lane`.
`host.py` shows what the entries hold.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from functools import cache
from math import inf
from statistics import median
from types import SimpleNamespace

from spec.cluster import Rules
from spec.shreds import Malformed, check_proof

RULES = []
_NOT_HELD = "NOT_FOUND", "UNAVAILABLE", "OUT_OF_RANGE"


class Entry(dict):
    __getattr__ = dict.get


def rule(function):
    RULES.append(function)
    return function


@cache
def place_of(block):
    return int.from_bytes(bytes.fromhex(block)[24:], "little") if block else -1


def _who(e):
    return f"host {e.host} (life {e.life}, at {e.t:.3f})"


def _content(e):
    return place_of(e.block) if e.place is None else e.place, e.parent, e.length, e.signer


class Record:
    def __init__(self, entries):
        self.file, self.all = entries[0].file, defaultdict(list)
        self.disks, self.lives = defaultdict(list), defaultdict(list)
        for e in entries:
            self.all[e.op].append(e)
            if e.life:
                self.disks[e.host, e.disk].append(e)
                self.lives[e.host, e.life].append(e)
        self.lanes, self.keys = self.file["lanes"], {e.host: e.key for e in self.all["host"]}
        self.forgetters = {e.host for e in self.all["host"] if "allow_forgetting" in e.settings}
        self.stops = {(e.host, e.life): e.t for e in self.all["stop"]}
        self.parents = {e.block: e.parent for e in self.all["complete"]}
        self.cut = self.all["final"][-1].tips
        self.chains = [list(self.ancestry(tip))[::-1] for tip in self.cut]
        self.final = {block for chain in self.chains for block in chain}
        self.taken = [e for e in self.all["published"] if e.code == "OK"]
        self.survivors = [host for e in self.all["settled"] for host in e.hosts]
        last_disk = {e.host: e.disk for e in self.all["start"]}
        self.last_disks = {host: self.disks[host, last_disk[host]] for host in self.survivors}
        hosts = Counter(self.keys.values())
        unbooked = (it["key"] for it in self.file["validator"] if not it.get("books_slots"))
        self.cheats = {key for key in unbooked if hosts[key] > 1}
        self.signers, self.versions = {}, defaultdict(set)
        for e in self.all["offer"]:
            self.signers[e.place] = e.signer
        for e in self.taken + self.all["verified"] + self.all["complete"] + self.all["sent"]:
            self.versions[place_of(e.block)].add(e.block)

    def ancestry(self, block, down_to=0):
        while place_of(block) >= max(down_to, 0):
            yield block
            block = self.parents.get(block)

    def slot(self, block):
        return place_of(block) // self.lanes

    def has_lost(self, block, tips):
        low, high = sorted([block, tips[place_of(block) % self.lanes]], key=place_of)
        return bool(low) and low not in self.ancestry(high, place_of(low))

    def was_stopped(self, e):
        return self.stops.get((e.host, e.life), inf) < e.t

    def met_a_full_disk(self, e):
        """A node tries a full disk again within a few seconds."""
        spans = (it for it in self.all["full"] if it.host == e.host)
        return e.code == "UNAVAILABLE" and any(
            it.began < e.t and e.began < it.t + 3 for it in spans
        )

    def with_state(self, disk):
        """Each entry of a disk, with the cut last named there and the first slot that it must keep."""
        named, kept = [""] * self.lanes, [0] * self.lanes
        for e in disk:
            if e.op == "naming":
                named = e.tips
            elif e.op == "forgetting" and e.host in self.forgetters:
                kept = [max(it, e.slot) for it in kept]
            elif e.op == "start" and e.joins_at:
                kept = [self.slot(tip) for tip in e.joins_at]
            elif (
                e.op == "status"
                and e.starts
                and disk[0].kind == "old"
                and e.life == disk[0].life
                and not any(named)
            ):
                kept = [max(0, self.slot(start)) for start in e.starts]
            yield e, named, kept


@rule
def blocks_are_the_signed_bytes(record):
    offered, hashes = defaultdict(Counter), {e.block: e.hash for e in record.taken}
    for e in record.all["offer"]:
        offered[_content(e)][e.hash] += 1
    for e in record.all["published"]:
        offered[_content(e)][e.hash] -= "kestrel-no-block" in (e.marks or ())
    for e in record.all["verified"] + record.all["complete"] + record.all["bytes"]:
        possible = +offered[_content(e)]
        if not possible:
            yield f"{_who(e)} has {e.block}, which was never offered, or was said to make no block"
        elif e.op == "bytes" and (
            e.hash not in possible or hashes.setdefault(e.block, e.hash) != e.hash
        ):
            yield f"{_who(e)} gave wrong bytes for {e.block}"
    for e in record.all["read"]:
        if e.code == "OK" and e.blocks != [e.asked]:
            yield f"{_who(e)} gave {e.blocks} for {e.asked}"
    for e in record.all["invalid"] + record.all["voided"] + record.all["root_refused"]:
        yield f"{_who(e)} said {e.op} of {e.block or e.place}"


@rule
def no_slot_is_signed_twice(record):
    twice = {place for place, blocks in record.versions.items() if len(blocks) > 1}
    twice |= {e.place for e in record.all["equivocation"] + record.all["unconfirmed_proof"]}
    for place in twice:
        if record.signers.get(place) not in record.cheats:
            yield f"place {place} was signed twice, or its leader was accused of that"


@rule
def two_versions_are_proved_everywhere_for_good(record):
    rules = SimpleNamespace(
        **vars(Rules(record.file)), leader_key=lambda it: bytes.fromhex(record.signers[it])
    )
    for place, proof in {(e.place, e.proof) for e in record.all["equivocation"]}:
        try:
            if check_proof(rules, bytes.fromhex(proof))[0].header.slot != place:
                raise Malformed("it is of another place")
        except Malformed as flaw:
            yield f"a proof of place {place} proves nothing: {flaw}"
    for disk in record.disks.values():
        told = {}
        for e in disk:
            if e.op in ("equivocation", "unconfirmed_proof"):
                told.setdefault(e.place, e.t)
            elif e.op == "proofs" and (
                lost := {it for it, t in told.items() if t < e.began} - set(e.places)
            ):
                yield f"{_who(e)} has lost the proofs of {sorted(lost)}: {e.code}"
    # Versions count if they were completed on disks that survive, and not all of those have forgotten them.
    held = defaultdict(set)
    for disk in record.last_disks.values():
        *_, (_, _, kept) = record.with_state(disk)
        for e in (e for e in disk if e.op == "complete"):
            if record.slot(e.block) >= kept[place_of(e.block) % record.lanes]:
                held[place_of(e.block)].add(e.block)
    unforgotten = {place for place, blocks in held.items() if len(blocks) > 1}
    proved = {
        e.place for disk in record.last_disks.values() for e in disk if e.op == "equivocation"
    }
    for host, disk in record.last_disks.items():
        *_, (_, _, kept) = record.with_state(disk)
        told = {e.place for e in disk if e.op in ("equivocation", "unconfirmed_proof")}
        if silent := [
            it
            for it in (unforgotten | proved) - told
            if it // record.lanes >= kept[it % record.lanes]
        ]:
            yield f"host {host} has not reported the equivocations of {sorted(silent)}"


@rule
def completed_blocks_stay(record):
    """A client reads by id only what its node has completed on this disk."""
    for disk in record.disks.values():
        for e, named, kept in record.with_state(disk):
            if e.op == "read" and e.code != "OK" and not record.was_stopped(e):
                may_be_forgotten = record.slot(e.asked) < kept[place_of(e.asked) % record.lanes]
                if e.code == "OUT_OF_RANGE" and may_be_forgotten:
                    continue
                if e.code in _NOT_HELD and record.has_lost(e.asked, named):
                    continue
                yield f"{_who(e)} had completed {e.asked}, and gave {e.code}: {e.why}"
            elif e.op == "pruned":
                has_lost = e.replayed or record.has_lost(e.block, named)
                if e.block in record.final or not has_lost:
                    yield f"{_who(e)} pruned {e.block}, which had not lost"


@rule
def roots_are_final_in_order_and_stay(record):
    for disk in record.disks.values():
        start = next(e for e in disk if e.op == "start")
        confirmed = [[(0, -1)] for _ in record.cut]
        told = {""}
        for e in disk:
            told.update(e.resumes_at or ())
            for lane, root in enumerate(e.roots or ()):
                if place_of(root) < next(
                    place for t, place in reversed(confirmed[lane]) if t < e.began
                ):
                    yield f"the root of lane {lane} went back at {_who(e)}"
            for root in filter(
                None, [e.block] if e.op == "rooted" else e.tips if e.rooted else e.roots or ()
            ):
                if root not in record.final:
                    yield f"{_who(e)} rooted {root}, which is not final"
                history = confirmed[place_of(root) % record.lanes]
                history.append((e.t, max(history[-1][1], place_of(root))))
            if e.op == "rooted":
                if not {e.block, record.parents.get(e.block)} & told and e.block not in (
                    start.joins_at or ()
                ):
                    yield f"{_who(e)} told of the root {e.block} without its parent"
                told.add(e.block)


@rule
def epochs_stay(record):
    for disk in record.disks.values():
        added = {}
        for e in disk:
            if e.method == "AddEpoch" and e.code == "OK":
                added.setdefault(e.slot, e.t)
            elif e.op == "status" and e.code == "OK":
                lost = {slot for slot, t in added.items() if t < e.began} - set(e.epochs or ())
                if lost:
                    yield f"{_who(e)} has lost the epochs of the slots {sorted(lost)}"


@rule
def a_node_that_is_behind_is_not_ready(record):
    for life in record.lives.values():
        was_named, named = False, []
        for e in life:
            was_named |= e.op == "naming"
            if e.op == "named" and e.code == "OK":
                named.append(e)
            elif e.op == "status" and e.ready:
                tips = next((it.tips for it in reversed(named) if it.t < e.began), e.tips)
                if not was_named or any(
                    place_of(own) < place_of(tip) for own, tip in zip(e.tips, tips)
                ):
                    yield f"{_who(e)} was ready without its root"


@rule
def a_range_is_whole_or_fails(record):
    slots = [list(map(record.slot, chain)) for chain in record.chains]
    for disk in record.disks.values():
        rooted = [[(0, -1)] for _ in record.cut]
        for e, _, kept in record.with_state(disk):
            if e.op == "rooted":
                rooted[place_of(e.block) % record.lanes].append((e.t, record.slot(e.block)))
            if e.op != "range":
                continue
            lane = slots[e.lane]
            true = record.chains[e.lane][bisect_left(lane, e.first) : bisect_right(lane, e.last)]
            if e.blocks != (true if e.code == "OK" else true[: len(e.blocks)]):
                yield f"{_who(e)} gave a false range from slot {e.first} of lane {e.lane}, with {e.code}"
            root = max(slot for t, slot in rooted[e.lane] if t < e.began)
            # A node's start is its first kept block, so the empty slots before that are out of range.
            first_kept = (
                lane[min(bisect_left(lane, kept[e.lane]), len(lane) - 1)] if kept[e.lane] else 0
            )
            excuses = {
                "OK": True,
                "OUT_OF_RANGE": e.first < first_kept,
                "UNAVAILABLE": root < e.last,
            }
            if not excuses.get(e.code) and not record.was_stopped(e):
                yield f"{_who(e)} gave {e.code} for slots {e.first} to {e.last} of lane {e.lane}: {e.why}"


@rule
def forgetting_is_durable_and_takes_no_more(record):
    slots = [list(map(record.slot, chain)) for chain in record.chains]
    for disk in record.disks.values():
        forgotten = [(0, 0)]
        for e, _, kept in record.with_state(disk):
            if (
                e.op == "forgot"
                and not record.was_stopped(e)
                and not record.met_a_full_disk(e)
                and (e.code == "OK") != (e.host in record.forgetters)
            ):
                yield f"{_who(e)} answered ForgetBefore({e.slot}) with {e.code}: {e.why}"
            if e.op == "forgot" and e.code == "OK":
                forgotten.append((e.t, max(e.slot, forgotten[-1][1])))
            gone = next(slot for t, slot in reversed(forgotten) if t < (e.began or e.t))
            if e.op == "range" and any(record.slot(block) < gone for block in e.blocks):
                yield f"{_who(e)} gave blocks before slot {gone}, which it had forgotten"
            for lane, start in enumerate(e.starts or ()):
                due = slots[lane][min(bisect_left(slots[lane], kept[lane]), len(slots[lane]) - 1)]
                if start and record.slot(start) > due:
                    yield f"{_who(e)} starts lane {lane} at slot {record.slot(start)}, and must keep {due}"
                if start and record.slot(start) < gone and start != e.roots[lane]:
                    yield f"{_who(e)} starts lane {lane} before slot {gone}, which it had forgotten"


@rule
def messages_and_votes_are_true_and_come_once(record):
    sent = {e.hash: e for e in record.all["sending"]}
    spares = {e.host for e in record.all["host"] if "spare_key_file" in e.settings}
    for kind in "message", "vote":
        for e in record.all[kind]:
            it = sent.get(e.hash)
            if (
                not it
                or (it.method == "SendVote") != (kind == "vote")
                or it.to not in (None, record.keys[e.host])
            ):
                yield f"{_who(e)} got a {kind} that was not sent to it"
            # A spare that stands by speaks under a key of its own.
            elif e.sender != it.sender and (
                it.host not in spares or e.sender in record.keys.values()
            ):
                yield f"{_who(e)} got a {kind} of host {it.host} under another name"
    copies = Counter(e.hash for e in record.all["message"])
    copies += Counter((e.hash, e.host) for e in record.all["vote"])
    for it, count in copies.items():
        if count > 1:
            yield f"{it} was delivered {count} times"


@rule
def a_senders_answer_is_true(record):
    got = {e.hash: e for e in record.all["message"]}
    votes = {e.hash for e in record.all["vote"]}
    paused, last = record.all["paused"] + record.all["starved"], {}
    for e in record.all["was_sent"]:
        if e.method == "SendVote":
            if e.code in ("RESOURCE_EXHAUSTED", "FAILED_PRECONDITION") and e.hash in votes:
                yield f"a vote of {_who(e)} was refused, and arrived"
            continue
        arrival = got.get(e.hash)
        if arrival and "kestrel-not-delivered" in (e.marks or ()):
            yield f"a message of {_who(e)} was delivered, although it was told {e.why}"
        if e.code == "OK" and e.method == "Ask" and (e.answer != e.hash or not arrival):
            yield f"{_who(e)} got a false answer"
        if e.code == "OK" and not arrival:
            # It may be lost with a listener that ended before it had read its queue.
            ends = (t for (host, _), t in record.stops.items() if record.keys[host] == e.to)
            slack = 2 + sum(it.t - it.began for it in paused if it.began < e.t + 2 and e.t < it.t)
            if not any(e.began - 2 < t < e.t + slack for t in ends):
                yield f"a message of {_who(e)} was confirmed, and never came"
        if arrival:
            earlier = last.get(pair := (e.host, arrival.host))
            if earlier and earlier.t > arrival.t:
                yield f"a message of {_who(e)} overtook one that had been confirmed"
            if e.code == "OK":
                last[pair] = arrival


@rule
def only_a_stop_ends_a_node_a_stream_or_a_valid_call(record):
    for e in record.all["stop"]:
        if e.had_ended is not None:
            yield f"{_who(e)} ended by itself, with {e.had_ended}"
    for e in (
        record.all["call"] + record.all["status"] + record.all["named"] + record.all["stream_end"]
    ):
        if (
            (e.code != "OK" or e.op == "stream_end")
            and not record.was_stopped(e)
            and not record.met_a_full_disk(e)
        ):
            yield f"{_who(e)} ended {e.method or e.op} with {e.code}: {e.why}"
    for e in record.all["published"]:
        if e.code in (
            "DEADLINE_EXCEEDED",
            "CANCELLED",
            "INTERNAL",
            "UNKNOWN",
        ) and not record.was_stopped(e):
            yield f"{_who(e)} ended Publish with {e.code}: {e.why}"
    for e in record.all["command"]:
        if e.exit and e.words[0] == "inspect":
            yield f"the folder of {_who(e)} is not sound: {e.said}"
    for e in record.all["gave_up"]:
        yield e.why


@rule
def every_slot_gets_a_verdict(record):
    for host, disk in record.last_disks.items():
        (settled,) = record.all["settled"]
        life = max(e.life for e in disk if e.t < settled.t)
        began = next(e.t for e in disk if e.life == life)
        if record.file["schedule"] == "clock":
            owed = {
                e.place for e in record.all["offer"] if e.t > began + 0.5 and e.t < settled.t - 3.5
            }
        else:
            opened = (
                e for e in disk if e.method == "OpenSlot" and e.code == "OK" and e.life == life
            )
            owed = {e.slot * record.lanes + e.lane for e in opened if e.began > began}
        *_, (_, _, kept) = record.with_state(disk)
        owed = {place for place in owed if place // record.lanes >= kept[place % record.lanes]}
        owed -= {
            e.place if e.op == "missing" else place_of(e.block)
            for e in disk
            if e.op in ("missing", "complete")
        }
        if owed:
            yield f"host {host} said nothing of the places {sorted(owed)[:8]}"


@rule
def the_faults_bite(record):
    first_offers = {e.place: e for e in reversed(record.all["offer"])}
    leaders = defaultdict(set)
    for e in record.all["offer"]:
        leaders[_content(e)].add(e.host)
    for cut in record.all["parted"]:
        for e in (e for e in record.all["verified"] if cut.began < e.at < cut.t):
            is_across = all(
                (host in cut.side) != (e.host in cut.side) for host in leaders[_content(e)]
            )
            if is_across and first_offers.get(place_of(e.block), e).t > cut.began:
                yield f"{e.block} reached {_who(e)} across a partition"
    cuts = record.all["power_cut"]
    if sum(e.bit for e in cuts) < len(cuts) / 2:
        yield "most power cuts lost no unsynced file"


def violations(record):
    return [f"{check.__name__}: {text}" for check in RULES for text in check(record)]


def _timing(record, span):
    """A sentence on the blocks that were offered in a span, and whether they kept the third promise."""
    hosts = span.hosts or list(record.keys)
    sent = {e.block: e.at for e in record.all["sent"] if e.at}
    arrivals = {(e.host, e.block): e for e in reversed(record.all["complete"]) if e.at}
    offers = [
        e for e in record.all["published"] if span.began < e.began < span.t - 1 and e.host in hosts
    ]
    taken, waits, in_time = [e for e in offers if e.block], [], 0
    for e in taken:
        lost_at = next(
            (
                it.t
                for it in record.all["final"]
                if it.t > e.t and record.has_lost(e.block, it.tips)
            ),
            inf,
        )
        for host in set(hosts) - {e.host}:
            arrival = arrivals.get((host, e.block))
            wait = arrival.at - sent.get(e.block, e.t) if arrival else inf
            # A node need not complete a block that has lost within that second.
            if arrival or lost_at > e.t + 1:
                waits.append(wait)
                in_time += wait <= 1 and not arrival.repaired
    waits.sort()
    statuses = [e for e in record.all["status"] if span.began < e.t < span.t and e.capacity]
    text = f"{span.name}: {len(taken)} of {len(offers)} blocks taken"
    text += f", {sum(e.length for e in taken) / (span.t - 1 - span.began) / 1e6:.1f} MB/s"
    text += f", told {median([e.capacity for e in statuses] or [0]) * record.lanes / 1e6:.1f}"
    if waits:
        text += (
            f"; {in_time} of {len(waits)} pairs on time, p99 {waits[len(waits) * 99 // 100]:.2f} s"
        )
        text += f", {sum(wait > 3 for wait in waits)} over 3 s"
    return text, bool(waits) and in_time >= 0.99 * len(waits) and len(taken) == len(offers)


def figures(record):
    """What the record holds, and what depends on the machine. Each is a sentence, and whether it is as promised."""
    stops, starts = (
        Counter(e.how for e in record.all["stop"]),
        Counter(e.kind for e in record.all["start"]),
    )
    counts = {
        op: len(record.all[op])
        for op in (
            "bytes",
            "message",
            "vote",
            "forgot",
            "parted",
            "paused",
            "overloaded",
            "full",
            "skipped",
        )
    }
    yield (
        f"{len(record.final)} final blocks, stops {dict(stops)}, disks {dict(starts)}, {counts}",
        True,
    )
    offers = Counter(e.place for e in record.all["offer"] if e.signer not in record.cheats)
    twice = sum(len(blocks) > 1 for blocks in record.versions.values())
    contested = [place for place, count in offers.items() if count > 1]
    yield (
        (
            f"{len(contested)} places were offered again, and {sum(bool(record.versions.get(it)) for it in contested)} of "
            f"those signed; {twice} were signed twice, and {len({e.place for e in record.all['equivocation']})} proved"
        ),
        True,
    )
    refusals = sum(
        "booked it for another process" in (e.why or "") for e in record.all["published"]
    )
    yield f"{refusals} blocks were refused because another process had booked their slot", True
    for span in sorted(record.all["calm"] + record.all["watched"], key=lambda e: e.t):
        text, is_kept = _timing(record, span)
        yield text, is_kept or span.op == "watched"
    for e in record.all["figure"]:
        yield e.text, True
