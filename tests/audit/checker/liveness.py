"""What must have happened by the end of a record, in which faults ended at `settle`."""

from itertools import takewhile

from checker.record import History, slot_of
from checker.safety import violations as unsafe


def _all_slots_are_accounted_for(history, settle, life):
    told = {e.slot for e in life if e.kind in ("complete", "missing", "invalid")}
    opened = [e.slot for e in life if e.op == "open" and e.code == "OK"]
    begun = range(history.rules.stride - 1, settle.slot + 1, history.rules.stride)
    slots = opened if history.rules.follows_consensus else begun
    start = slot_of(history.start_of(life))
    if silent := sorted({slot for slot in slots if slot >= start} - told):
        yield f"has said nothing of slots {silent}"


def _events_that_are_due_come(history, settle, life):
    told = {(e.kind, e.slot, block) for e in life for block in (None, e.block)}
    for due in history.all("due"):
        if (due.kind, due.slot, due.block) not in told:
            yield f"has not reported {due.kind} for {due.block or due.slot}"


def _the_rooted_chain_is_held(history, settle, life):
    read = {e.block for e in life if e.op == "read" and e.code == "OK" and e.began >= settle.t}
    rooted = {e.block for e in life if e.kind == "rooted"}
    # What a joiner fills in can be read, but causes no events.
    start = slot_of(history.start_of(life))
    fills = [e.slot for e in history.disk_of(life) if e.op == "fill" and e.code == "OK"]
    owed = {b for b in history.chain(settle.root) if slot_of(b) >= min([start, *fills[-1:]])}
    if lacking := {b for b in owed if b not in read or b not in rooted and slot_of(b) >= start}:
        yield f"has not rooted and returned {len(lacking)} blocks, such as {min(lacking)}"


def _losers_are_dropped(history, settle, life):
    last_read = {e.asked: e.code for e in life if e.op == "read"}
    listed = ([[]] + [e.blocks for e in life if e.op == "forks"])[-1]
    pruned = {e.block for e in life if e.kind == "pruned"}
    pruned |= {e.block for e in life if e.kind == "voided" and e.block in history.usurped}
    before_root = takewhile(lambda e: (e.kind, e.block) != ("rooted", settle.root), life)
    held = {e.block: e.parent for e in before_root if e.kind == "complete"}

    def plainly_lost(block):
        """Above the root, a block that came late or lacks a parent waits for the next root."""
        link = block
        while slot_of(link) > slot_of(settle.root) and link in held:
            link = held[link]
        return history.loses(block, settle.root) and slot_of(link) <= slot_of(settle.root)

    start = slot_of(history.start_of(life))
    for block in {e.block for e in life if e.kind == "complete"} | set(listed):
        # A joiner cannot tell which blocks before its start have lost.
        if plainly_lost(block) and slot_of(block) >= start:
            if block in listed or last_read.get(block) != "NOT_FOUND" or block not in pruned:
                yield f"has not dropped the loser {block}, or has not said so"


def _nodes_become_ready(history, settle, life):
    if not any(e.op == "status" and e.ready and e.began >= settle.t for e in life):
        yield "is not ready"


def _a_resumed_subscriber_misses_nothing(history, settle, life):
    """It hears of all that was rooted or dropped, and ends up knowing what the node holds."""
    disks = history.disks(life[0].node)
    # A subscriber goes on resuming, so the end of the record may cut a replay short.
    disk = [e for e in disks[-1] if all(e.t <= end.at for end in history.all("settled"))]
    resumed = [e for e in disk if e.op == "resumed" and e.disk == len(disks)]
    if not resumed:
        return
    kinds, known = ("rooted", "pruned", "voided", "equivocation"), set()
    start = slot_of(history.start_of(life))
    told = {(e.kind, e.slot, e.block) for e in disk if e.kind in kinds and e.slot >= start}
    for e in resumed:
        told.discard((e.told, e.slot, e.block))
        if e.told == "complete":
            known.add(e.block)
        elif e.told in ("pruned", "voided"):
            known.discard(e.block)
    if told:
        yield f"has kept {len(told)} events from a subscriber that resumed, such as {min(told)}"
    listed = ([[]] + [e.blocks for e in life if e.op == "forks"])[-1]
    held = history.chain(settle.root) | set(listed)
    if wrong := {block for block in known ^ held if slot_of(block) >= start}:
        yield f"has left a subscriber that resumed wrong about holding {min(wrong)}"


def _old_epochs_are_forgotten(history, settle, life):
    listed = ([[]] + [e.epochs or [] for e in life if e.op == "status"])[-1]
    files = ([[]] + [e.slots for e in life if e.op == "epoch_files"])[-1]
    # Some tests make epochs that are refused, or give a node only some, so it is the count that tells.
    for where, slots in ("memory", listed), ("its folder", files):
        if (count := sum(slot <= slot_of(settle.root) for slot in slots) - 1) > 64:
            yield f"has {count} epochs before that of its root in {where}"


def _followers_are_fed(history, settle, life):
    """A node that names upstreams ends up as a member, at depth 0, or with a feed."""
    statuses = (e for e in life if e.op == "status" and e.began >= settle.t)
    if any(e.node == life[0].node for e in history.all("upstreams")):
        if not any(e.depth == 0 and e.stake or e.depth and e.upstream for e in statuses):
            yield "is no member, and has no feed"


RULES = (
    _all_slots_are_accounted_for,
    _events_that_are_due_come,
    _the_rooted_chain_is_held,
    _losers_are_dropped,
    _nodes_become_ready,
    _a_resumed_subscriber_misses_nothing,
    _old_epochs_are_forgotten,
    _followers_are_fed,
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
