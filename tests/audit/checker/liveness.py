"""What must have happened by the end of a record, in which faults ended at `settle`."""

from itertools import takewhile

from checker.record import History, slot_of
from checker.safety import violations as unsafe


def _all_slots_are_accounted_for(history, settle, life):
    told = {e.slot for e in life if e.kind in ("complete", "missing", "invalid")}
    if silent := sorted(set(range(settle.slot + 1)) - told):
        yield f"has said nothing of slots {silent}"


def _events_that_are_due_come(history, settle, life):
    told = {(e.kind, e.slot, block) for e in life for block in (None, e.block)}
    for due in history.all("due"):
        if (due.kind, due.slot, due.block) not in told:
            yield f"has not reported {due.kind} for {due.block or due.slot}"


def _the_rooted_chain_is_held(history, settle, life):
    read = {e.block for e in life if e.op == "read" and e.code == "OK" and e.began >= settle.t}
    rooted = {e.block for e in life if e.kind == "rooted"}
    if lacking := history.chain(settle.root) - (read & rooted):
        yield f"has not rooted and returned {len(lacking)} blocks, such as {min(lacking)}"


def _losers_are_dropped(history, settle, life):
    last_read = {e.asked: e.code for e in life if e.op == "read"}
    listed = ([[]] + [e.blocks for e in life if e.op == "forks"])[-1]
    pruned = {e.block for e in life if e.kind == "pruned"}
    before_root = takewhile(lambda e: (e.kind, e.block) != ("rooted", settle.root), life)
    held = {e.block: e.parent for e in before_root if e.kind == "complete"}

    def plainly_lost(block):
        """Above the root, a block that came late or lacks a parent waits for the next root."""
        link = block
        while slot_of(link) > slot_of(settle.root) and link in held:
            link = held[link]
        return history.loses(block, settle.root) and slot_of(link) <= slot_of(settle.root)

    for block in {e.block for e in life if e.kind == "complete"} | set(listed):
        if plainly_lost(block):
            if block in listed or last_read.get(block) != "NOT_FOUND" or block not in pruned:
                yield f"has not dropped the loser {block}, or has not said so"


def _nodes_become_ready(history, settle, life):
    if not any(e.op == "status" and e.ready and e.began >= settle.t for e in life):
        yield "is not ready"


RULES = (
    _all_slots_are_accounted_for,
    _events_that_are_due_come,
    _the_rooted_chain_is_held,
    _losers_are_dropped,
    _nodes_become_ready,
)


def outstanding(record):
    """Pairs of a rule's name and what some node's last life still owes."""
    history = History(record)
    (settle,) = history.all("settle")
    return [
        (check.__name__.lstrip("_"), f"node {node} {text}")
        for node in history.nodes
        for check in RULES
        for text in check(history, settle, history.lives(node)[-1])
    ]


def verdict(record):
    """Everything that is wrong with a finished record."""
    return unsafe(record) + outstanding(record)
