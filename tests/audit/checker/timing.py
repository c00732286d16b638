"""The promises that depend on the machine, as figures with their limits.

A wait ends when the client has the event, not when the node says that it happened.
"""

from dataclasses import dataclass
from math import inf
from statistics import median

from checker.record import History, size


@dataclass(frozen=True)
class Figure:
    name: str
    value: float
    at_least: float = -inf
    at_most: float = inf

    @property
    def kept(self):
        return self.at_least <= self.value <= self.at_most

    def __str__(self):
        limit = f" (at least {self.at_least})" if self.at_least > -inf else ""
        limit += f" (at most {self.at_most})" if self.at_most < inf else ""
        value = f"{self.value:.0f}" if self.value >= 1000 else f"{self.value:.4g}"
        return f"{self.name}: {value}{limit}{'' if self.kept else '  MISSED'}"


def _first(history, kind):
    return {(e.node, e.slot): e for e in reversed(history.events(kind))}


def _delivery(history):
    complete, missing = _first(history, "complete"), _first(history, "missing")
    sent = {e.slot: e.at for e in history.events("sent")}
    for measure in history.all("measure"):
        slots = [slot for slot in measure.slots if slot in sent]
        shares, waits, silent = [], [], 0
        for slot in slots:
            on_time = 0
            for node in measure.nodes:
                done, gave_up = complete.get((node, slot)), missing.get((node, slot))
                waits.append(done.t - sent[slot] if done else inf)
                on_time += waits[-1] <= measure.within and (measure.repair or not done.repaired)
                silent += waits[-1] > 3 and not (gave_up and gave_up.t - sent[slot] <= 3)
            shares.append(on_time / len(measure.nodes))
        how = f"within {measure.within} s" + ("" if measure.repair else " without repair")
        yield Figure("share of slots that were published", len(slots) / len(measure.slots), 1)
        if slots:
            yield Figure(f"worst block's share of nodes {how}", min(shares), at_least=0.99)
            yield Figure("median wait after the last shred, s", median(waits))
            yield Figure("longest wait after the last shred, s", max(waits))
            yield Figure("neither complete nor missing after 3 s", silent, at_most=0)


def _missing(history):
    """Only of nodes that ran, unpaused, from before the slot."""
    delays, (settle,) = [], history.all("settle")
    for life in history.every_life():
        steady_from = inf
        for e in life:
            steady_from = {"up": e.t, "pause": inf, "resume": e.t}.get(e.op, steady_from)
            if e.kind == "missing" and history.rules.start_of(e.slot) > steady_from:
                # From `settle` on the client is busy reading, and its own delay would count.
                told = e.t if e.t < settle.t else e.at
                delays.append(told - history.rules.start_of(e.slot))
    if delays and history.rules.slot_ms <= 1800 and not history.rules.follows_consensus:
        yield Figure("latest report of a missing slot, s", max(delays), at_most=3)


def _proofs(history):
    told = _first(history, "equivocation")
    waits = [
        told[node, due.slot].t - due.t if (node, due.slot) in told else inf
        for due in history.all("due")
        if due.kind == "equivocation"
        for node in due.live
    ]
    if waits:
        yield Figure("longest wait for a proof, s", max(waits), at_most=3)


def _restarts(history):
    restarts = [life for life in history.every_life() if life[0].life > 1]
    waits = [e.t - life[0].t for life in restarts for e in life if e.op == "up"]
    if waits:
        yield Figure("slowest restart, s", max(waits), at_most=1)


def _catching_up(history):
    for behind in history.all("behind"):
        chain = history.chain(behind.root)
        done = [
            e.t for e in history.events("complete") if e.node == behind.node and e.block in chain
        ]
        megabytes = sum(size(history.blocks[block].recipe) for block in chain) / 1e6
        yield Figure("catching up, MB/s", megabytes / (max(done) - behind.t), at_least=40)


def _flood(history):
    for flood in history.all("flood"):
        yield Figure("junk at the socket in the slowest second", min(flood.rates), flood.least)
        yield Figure("junk at the socket in the median second", median(flood.rates))
        # Junk that the kernel joined or lost on the way would be in neither count.
        found = (flood.refused + flood.overflowed) / flood.arrived
        yield Figure("share of it that the node refused or the socket dropped", found, 0.99)
        yield Figure("datagrams that the socket dropped", flood.overflowed)


def _memory(history):
    if peaks := [e.peak_mb for e in history.all("kill") if e.peak_mb]:
        yield Figure("most resident memory, MB", max(peaks))


def figures(record):
    history = History(record)
    measures = _delivery, _missing, _proofs, _restarts, _catching_up, _flood, _memory
    return [figure for measure in measures for figure in measure(history)]
