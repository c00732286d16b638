"""Judges the record of a trial. Each rule yields a sentence for each violation.

A block is named by its id in hexadecimal, and genesis by "". Besides `start`, `up`, `kill` and
`crashed`, which `checker/record.py` describes, a record has these entries. That of a call also has
the node's `life`, the time at which it `began`, and its `code`.

    offer       slot, lane, parent, length, signer, hash     a leader is about to be told `finish`
    published   the same, and block, no_block
    event       kind, lane, at, replayed; by kind: slot, block, parent, length, signer, proof
    block       block, slot, lane, parent, length, signer, hash, missed     bytes that a node gave
    read        asked, blocks
    range       lane, first, last, blocks
    decided, ask_cut, set_cut     tips; and `rooted` for the last
    status      ready, current, roots, tips, starts
    call        method, slot, lane        any other call
    send_vote, vote     sender, hash; and `to` for the first
    stream_end  method
    fault       name, began               without a node, it has hit the whole cluster
    twinned     slot, lane                two processes with one key were both asked to sign it
    skipped     slot                      the client was too far behind the events to publish
    timed       name, value, at_most      a figure that the trial has measured
    halt        slot                      the load has ended
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from functools import cache
from math import inf
from types import SimpleNamespace

from checker.timing import Figure
from spec.cluster import Rules
from spec.shreds import Malformed, check_proof

SAFETY, LIVENESS, FINAL_READS = [], [], []


def rule(kind):
    return lambda function: kind.append(function) or function


def violations(account, rules):
    return [f"{check.__name__}: {text}" for check in rules for text in check(account)]


@cache
def place_of(block):
    return int.from_bytes(bytes.fromhex(block)[24:], "little") if block else -1


def _reaches(roots, tips):
    return all(place_of(root) >= place_of(tip) for root, tip in zip(roots, tips, strict=True))


def _latest(entries, before):
    count = bisect_left(entries, before, key=lambda entry: entry.t)
    return entries[count - 1] if count else None


def _content(entry):
    return entry.slot, entry.lane, entry.parent, entry.length, entry.signer


class Account:
    """A record, indexed. `chains` has each lane's final blocks, oldest first."""

    def __init__(self, record, scene, transports):
        self.scene, self.transports, self.rules = scene, transports, Rules(record[0].file)
        self.all, disks, life = defaultdict(list), defaultdict(list), {}
        for e in record:
            self.all[e.kind if e.op == "event" else e.op].append(e)
            if e.op == "start":
                life[e.node] = e.life
                disks[e.node] += [[]] if e.disk != "kept" else []
            if e.node in life and e.life in (None, life[e.node]):
                disks[e.node][-1].append(e)
        # Each ledger's entries, in one list for each time that its disk was left as it wrote it.
        self.disks = [disk for node in disks.keys() - transports for disk in disks[node]]
        (self.halt,) = self.all["halt"]
        self.killed = {(e.node, e.life): e.t for e in reversed(self.all["kill"])}
        self.survivors = {n for n in life if self.killed.get((n, life[n]), inf) > self.halt.t}
        self.last_disks = [disks[node][-1] for node in self.survivors - transports]
        self.parents = {e.block: e.parent for e in self.all["complete"]}
        self.cut = self.all["decided"][-1].tips if self.all["decided"] else []
        self.chains = [list(self.ancestry(tip))[::-1] for tip in self.cut]
        self.final = {block for chain in self.chains for block in chain}
        self.accepted = [e for e in self.all["published"] if e.code == "OK"]
        self.twinned = {(e.slot, e.lane) for e in self.all["twinned"]}

    def ancestry(self, block, down_to=0):
        while place_of(block) >= max(0, down_to):
            yield block
            block = self.parents.get(block)

    def loses(self, block, tips):
        """Whether the block is neither an ancestor nor a descendant of its lane's tip."""
        low, high = sorted([block, tips[place_of(block) % len(tips)]], key=place_of)
        return bool(low) and low not in self.ancestry(high, place_of(low))

    def was_killed_in(self, call):
        return self.killed.get((call.node, call.life), inf) < call.t

    def syncs_had_failed(self, call):
        stops = (e for e in self.all["syncs_stop"] if e.t < call.t)
        return any((e.node, e.life) == (call.node, call.life) for e in stops)

    def is_calm(self, node, start, end):
        """Whether no fault touched the node then, or in the second before."""
        faults = (e for e in self.all["fault"] if e.node in (node, None))
        return not any(e.began < end and start < e.t + 1 for e in faults)


@rule(SAFETY)
def blocks_are_the_signed_bytes(account):
    offered, named = defaultdict(set), {e.block: e.hash for e in account.accepted}
    for e in account.all["offer"]:
        offered[_content(e)].add(e.hash)
    for e in account.all["published"]:
        if e.no_block and (e.slot, e.lane) not in account.twinned:
            offered[_content(e)].discard(e.hash)
    for e in account.all["verified"] + account.all["complete"] + account.all["block"]:
        if not offered[_content(e)] or place_of(e.block) != e.slot * account.scene.lanes + e.lane:
            yield f"node {e.node} told of {e.block}, which no leader finished as described"
        elif e.op == "block" and not e.missed:
            first_hash = named.setdefault(e.block, e.hash)
            if e.hash not in offered[_content(e)] or e.hash != first_hash:
                yield f"node {e.node} gave wrong bytes for {e.block}"
    for e in account.all["read"]:
        if e.code == "OK" and e.blocks != [e.asked]:
            yield f"node {e.node} answered a read of {e.asked} with {e.blocks}"
    for e in account.all["invalid"] + account.all["voided"]:
        yield f"node {e.node} called an honest block of slot {e.slot}.{e.lane} {e.kind}"


@rule(SAFETY)
def honest_leaders_sign_once(account):
    versions = defaultdict(set)
    for e in account.accepted + account.all["verified"] + account.all["complete"]:
        versions[e.slot, e.lane].add(e.block)
    twice = {place for place, blocks in versions.items() if len(blocks) > 1}
    twice |= {(e.slot, e.lane) for e in account.all["equivocation"]}
    twice |= {(e.slot, e.lane) for e in account.all["unconfirmed_proof"]}
    for slot, lane in twice - account.twinned:
        yield f"the leader of slot {slot}.{lane} signed it twice, or was accused of it"


@rule(SAFETY)
def proofs_prove(account):
    lanes = account.scene.lanes
    leaders = {e.slot * lanes + e.lane: bytes.fromhex(e.signer) for e in account.all["published"]}
    by_place = SimpleNamespace(**vars(account.rules), leader_key=leaders.get)
    for slot, lane, proof in {(e.slot, e.lane, e.proof) for e in account.all["equivocation"]}:
        try:
            if check_proof(by_place, bytes.fromhex(proof))[0].header.slot != slot * lanes + lane:
                raise Malformed("it is of another place")
        except Malformed as flaw:
            yield f"the proof for slot {slot}.{lane} proves nothing: {flaw}"


@rule(SAFETY)
def completed_blocks_stay(account):
    for disk in account.disks:
        claimed, named = {}, [""] * account.scene.lanes
        for e in disk:
            if e.kind == "complete":
                claimed.setdefault(e.block, e.t)
            elif e.op == "ask_cut":
                named = e.tips
            elif e.op == "read" and e.code != "OK" and claimed.get(e.asked, inf) < e.began:
                is_excused = account.was_killed_in(e) or account.loses(e.asked, named)
                if not is_excused:
                    yield f"node {e.node} completed {e.asked}, and then a read gave {e.code}"


@rule(SAFETY)
def confirmed_roots_stay(account):
    for disk in account.disks:
        confirmed = [[(0, -1)] for _ in account.cut]
        for e in disk:
            for lane, root in enumerate(e.roots or ()):
                known = next(place for t, place in reversed(confirmed[lane]) if t < e.began)
                if place_of(root) < known:
                    yield f"node {e.node}'s root went back from place {known} in life {e.life}"
            roots = [e.block] if e.kind == "rooted" else e.tips if e.rooted else e.roots or ()
            for root in filter(None, roots):
                if root not in account.final:
                    yield f"node {e.node} rooted {root}, which is not final"
                history = confirmed[place_of(root) % len(confirmed)]
                history.append((e.t, max(history[-1][1], place_of(root))))


@rule(SAFETY)
def a_cut_is_saved_at_once(account):
    """A kill leaves all or none of a cut's new tips, if the node held them and the cut before."""
    for disk in account.disks:
        held, saved, saving = set(), None, []
        for e in disk:
            if e.kind == "connected":
                held.add(e.block)
            elif e.op == "ask_cut" and not account.was_killed_in(e):
                new = [tip for tip in e.tips if saved and tip not in saved]
                saved, saving = None, new if held.issuperset(new) else []
            elif e.op == "set_cut" and e.rooted:
                saved = e.tips
            elif e.op == "start":
                held, saved = set(), None
            elif e.roots and not held:
                if 0 < sum(tip in e.roots for tip in saving) < len(saving):
                    yield f"node {e.node} began life {e.life} with a part of a cut"
                saving = []


@rule(SAFETY)
def roots_are_told_in_order(account):
    """The subscriber resumes after each restart, and must still miss none."""
    for disk in account.disks:
        told, begun = {""}, set()
        for e in (e for e in disk if e.kind == "rooted"):
            is_start = disk[0].joins_at and e.lane not in begun
            if account.parents.get(e.block) not in told and e.block not in told and not is_start:
                yield f"node {e.node} rooted {e.block} before its parent"
            told.add(e.block), begun.add(e.lane)


@rule(SAFETY)
def only_losers_are_pruned_or_denied(account):
    named = defaultdict(list)
    for e in account.all["ask_cut"]:
        named[e.node].append(e)
    for e in account.all["pruned"]:
        cut = _latest(named[e.node], e.t)
        if e.block in account.final or not cut or not account.loses(e.block, cut.tips):
            yield f"node {e.node} pruned {e.block}, which had not lost"
    for e in account.all["read"]:
        if e.code == "NOT_FOUND" and e.asked in account.final:
            yield f"node {e.node} denied {e.asked}, which is final"
    for e in account.all["root_refused"]:
        yield f"node {e.node} refused the true root {e.block}"


@rule(SAFETY)
def a_node_that_is_behind_is_not_ready(account):
    for disk in account.disks:
        for e in disk:
            if e.op == "start":
                was_told, taken = False, []
            elif e.op == "ask_cut":
                was_told = True
            elif e.op == "set_cut" and e.code == "OK":
                taken.append(e)
            elif e.op == "status" and (e.ready or e.current):
                last = _latest(taken, e.began)
                if not was_told or e.ready and last and not _reaches(e.tips, last.tips):
                    yield f"node {e.node} was ready in life {e.life}, untold or below its cut"


@rule(SAFETY)
def a_range_is_whole_or_fails(account):
    slots = [[place_of(block) // len(account.cut) for block in chain] for chain in account.chains]
    for e in account.all["range"]:
        end = bisect_right(slots[e.lane], inf if e.last is None else e.last)
        true = account.chains[e.lane][bisect_left(slots[e.lane], e.first) : end]
        if e.blocks != (true if e.code == "OK" else true[: len(e.blocks)]):
            yield f"node {e.node} gave a false range from slot {e.first}.{e.lane}, with {e.code}"


@rule(SAFETY)
def votes_are_authentic_and_come_once(account):
    sent = {e.hash: e for e in account.all["send_vote"]}
    keys = {(e.node, e.sender) for e in sent.values()}
    for e in account.all["vote"]:
        vote = sent.get(e.hash)
        if not vote or vote.sender != e.sender or vote.to and (e.node, vote.to) not in keys:
            yield f"node {e.node} got a vote that {e.sender} had not sent to it"
    for (node, _), count in Counter((e.node, e.hash) for e in account.all["vote"]).items():
        if count > 1:
            yield f"node {node} got a vote {count} times"


@rule(SAFETY)
def only_a_kill_ends_a_node_a_stream_or_a_valid_call(account):
    for e in account.all["crashed"]:
        yield f"node {e.node} ended by itself, with {e.code}"
    for op in "call", "status", "set_cut", "stream_end":
        for e in account.all[op]:
            if (e.code != "OK" or op == "stream_end") and not account.was_killed_in(e):
                is_excused = e.code == "UNAVAILABLE" and account.syncs_had_failed(e)
                if not is_excused:
                    yield f"node {e.node} ended {e.method or op} with {e.code}: {e.why}"


@rule(LIVENESS)
def every_node_ends_ready_at_the_cut(account):
    last = {e.node: e for e in account.all["status"]}
    for node in account.survivors:
        if (
            not last[node].ready
            or node not in account.transports
            and last[node].roots != account.cut
        ):
            yield f"node {node} is not ready, or has not rooted the last cut"


@rule(LIVENESS)
def every_slot_is_complete_or_missing(account):
    lanes = account.scene.lanes
    for disk in account.last_disks:
        life = max(e.life for e in disk if e.op == "start")
        owed = {(slot, lane) for slot in range(account.halt.slot) for lane in range(lanes)}
        if account.rules.follows_consensus:
            owed &= {(e.slot, e.lane) for e in disk if (e.method, e.life) == ("OpenSlot", life)}
        if starts := disk[0].joins_at:
            owed = {(slot, lane) for slot, lane in owed if slot >= place_of(starts[lane]) // lanes}
        if silent := owed - {(e.slot, e.lane) for e in disk if e.kind in ("complete", "missing")}:
            yield f"node {disk[0].node} said nothing of {len(silent)} slots: {sorted(silent)[:5]}"


@rule(LIVENESS)
def losers_are_pruned(account):
    for disk in account.last_disks:
        starts = disk[0].joins_at or [""] * len(account.cut)
        pruned = {e.block for e in disk if e.kind == "pruned"}
        for lane, block in {(e.lane, e.block) for e in disk if e.kind == "complete"}:
            is_passed = place_of(starts[lane]) < place_of(block) <= place_of(account.cut[lane])
            if is_passed and block not in account.final and block not in pruned:
                yield f"node {disk[0].node} has not said that it pruned {block}"


@rule(LIVENESS)
def every_ledger_reports_an_equivocation(account):
    """It is owed once both versions have reached other nodes than their signers."""
    versions, signers = defaultdict(set), {e.block: e.node for e in account.accepted}
    for e in account.all["complete"]:
        if e.node != signers.get(e.block):
            versions[e.slot, e.lane].add(e.block)
    for disk in account.last_disks:
        told = {(e.slot, e.lane) for e in disk if e.kind == "equivocation"}
        for place in {place for place, blocks in versions.items() if len(blocks) > 1} - told:
            yield f"node {disk[0].node} has not reported the equivocation in {place}"


@rule(FINAL_READS)
def every_node_gives_the_final_blocks(account):
    """A ledger gives each lane's whole chain, and a transport fetches each lane's tip."""
    whole = [e for e in account.all["range"] if e.last is None]
    whole += [e for e in account.all["read"] if e.node in account.transports]
    given = Counter(e.node for e in whole if e.code == "OK" and e.began > account.halt.t)
    for node in account.survivors:
        if given[node] < len(account.cut):
            yield f"node {node} gave only {given[node]} lanes"


def figures(account):
    """What depends on the machine. A wait runs from the leader's `sent`, by the nodes' clocks."""
    sent = {e.block: e.at for e in reversed(account.all["sent"])}
    arrivals = [e for e in account.all["verified"] if e.node in account.transports]
    arrived = {(e.node, e.block): e for e in reversed(arrivals + account.all["complete"]) if e.at}
    waits, repaired = [], 0
    for e in account.accepted:
        at = sent.get(e.block, e.t)
        cut = _latest(account.all["decided"], at + 1).tips
        if account.is_calm(e.node, e.began, at + 1) and not account.loses(e.block, cut):
            for node in set(range(account.scene.nodes)) & account.survivors - {e.node}:
                if account.is_calm(node, e.began, at + 1):
                    arrival = arrived.get((node, e.block))
                    waits.append(arrival.at - at if arrival else inf)
                    repaired += waits[-1] <= 1 and bool(arrival.repaired)
    seconds = account.halt.t - account.all["decided"][0].t
    yield Figure("kills", sum(e.t < account.halt.t for e in account.all["kill"]))
    yield Figure("slots for which the client was too slow", len(account.all["skipped"]), at_most=0)
    yield Figure("blocks accepted", len(account.accepted))
    yield Figure("blocks refused", len(account.all["published"]) - len(account.accepted))
    yield Figure("blocks final", len(account.final))
    yield Figure("MB/s", sum(e.length for e in account.accepted) / 1e6 / seconds)
    yield Figure("slots proved", len({(e.slot, e.lane) for e in account.all["equivocation"]}))
    for e in account.all["timed"]:
        yield Figure(e.name, e.value, at_most=e.at_most)
    if waits:
        share = (sum(wait <= 1 for wait in waits) - repaired) / len(waits)
        yield Figure("share of pairs within 1 s without repair", share, at_least=0.99)
        yield Figure("pairs over 3 s", sum(wait > 3 for wait in waits), at_most=0)
    if peaks := [e.peak_mb for e in account.all["kill"] if e.node in account.transports]:
        beyond = max(filter(None, peaks)) - account.scene.memory_bytes / 1e6
        yield Figure("a transport's most MB beyond memory_bytes", max(0, beyond))
