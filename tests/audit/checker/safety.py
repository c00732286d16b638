"""What may never happen. Each rule yields a sentence for each violation."""

from collections import defaultdict
from itertools import combinations

from blake3 import blake3

from checker.record import History, payload, size, slot_of
from spec.shreds import Header, Malformed, check_proof, conflict

RULES = []


def rule(function):
    RULES.append(function)
    return function


def violations(record):
    """Pairs of a rule's name and what broke it."""
    history = History(record)
    return [(check.__name__, text) for check in RULES for text in check(history)]


@rule
def only_signed_blocks_complete(history):
    for e in history.events("complete"):
        block = history.blocks.get(e.block)
        if block is None or (block.parent, size(block.recipe)) != (e.parent, e.length):
            yield f"node {e.node} completed {e.block}, which no leader signed as described"


@rule
def reads_give_the_signed_bytes(history):
    hashes = {}
    for e in history.all("read"):
        if e.code != "OK" and not e.length:
            continue
        block = history.blocks.get(e.block)
        if block is None or slot_of(e.block) != e.slot or e.asked not in (None, e.block):
            yield f"node {e.node} answered a read of {e.asked or e.slot} with {e.block}"
            continue
        # A stream that broke off must have given a true beginning.
        key = e.block, size(block.recipe) if e.code == "OK" else e.length
        if key not in hashes:
            hashes[key] = blake3(payload(block.recipe)[: key[1]]).hexdigest()
        if e.hash != hashes[key]:
            yield f"node {e.node} returned wrong bytes for {e.block}"


@rule
def a_slot_changes_version_only_for_the_root(history):
    for disk in history.every_disk():
        first, finalized = {}, set()
        for e in disk:
            if e.op == "ask_root":
                finalized |= history.chain(e.block)
            elif e.op == "read" and e.code == "OK" and e.asked is None:
                if first.setdefault(e.slot, e.block) != e.block and e.block not in finalized:
                    yield f"node {e.node} gave {first[e.slot]} and then {e.block} for one slot"


@rule
def only_bad_blocks_are_invalid(history):
    spoiled = {slot_of(e.block) for e in history.all("signed") if not e.valid}
    for e in history.events("invalid"):
        if e.slot not in spoiled:
            yield f"node {e.node} called the well coded slot {e.slot} invalid"


@rule
def missing_is_true(history):
    for life in history.every_life():
        completed = set()
        for e in life:
            if e.kind == "complete":
                completed.add(e.slot)
            elif e.kind == "missing" and not e.replayed:
                if e.slot in completed or e.at < history.rules.start_of(e.slot + 1):
                    yield f"node {e.node} called slot {e.slot} missing: it was complete, or running"


@rule
def proofs_prove(history):
    claims = {(e.node, e.slot, e.proof) for e in history.events("equivocation")}
    claims |= {(e.node, *pair) for e in history.all("proofs") for pair in e.proofs}
    for node, slot, proof in claims:
        try:
            if check_proof(history.rules, bytes.fromhex(proof))[0].header.slot != slot:
                raise Malformed("it is of another slot")
        except Malformed as flaw:
            yield f"node {node}'s proof for slot {slot} proves nothing: {flaw}"


@rule
def honest_leaders_sign_once(history):
    validators = history.entries[0].file["validator"]
    honest = {validators[node]["key"] for node in history.nodes}
    twice = {e.slot for e in history.events("equivocation")}
    twice |= {slot for e in history.all("proofs") for slot, _ in e.proofs}
    headers, blocks = defaultdict(list), defaultdict(set)
    for text in (text for e in history.all("overheard") for text in e.headers):
        header = Header.parse(bytes.fromhex(text))
        headers[header.slot].append(header)
    for e in history.events("complete") + history.all("published"):
        blocks[e.slot] |= {e.block} - {None}
    twice |= {s for s, hs in headers.items() if any(conflict(*p) for p in combinations(hs, 2))}
    twice |= {slot for slot, versions in blocks.items() if len(versions) > 1}
    for slot in twice:
        if history.rules.members[history.rules.leader(slot)].key.hex() in honest:
            yield f"the honest leader of slot {slot} signed it twice, or was accused of it"


@rule
def proofs_are_told_once_and_kept(history):
    for disk in history.every_disk():
        told, latest = {}, {}
        for e in disk:
            if e.kind == "equivocation":
                # Where a replay joins the live events, a proof that is new may be in both.
                first = told.setdefault(e.slot, e)
                at_the_join = (
                    first is latest.get(e.slot) and first.replayed and first.life == e.life
                )
                if first is not e and not e.replayed and not at_the_join:
                    yield f"node {e.node} told of the equivocation in slot {e.slot} twice"
                latest[e.slot] = e
            elif e.op == "proofs":
                listed = {slot for slot, _ in e.proofs}
                for slot in (slot for slot, first in told.items() if first.t < e.began):
                    if slot not in listed:
                        yield f"node {e.node} has lost its proof for slot {slot}"


@rule
def completed_blocks_stay(history):
    """A block is there to read, across restarts too, until a root that it loses to is given."""
    for disk in history.every_disk():
        claimed, roots, running = {}, set(), False
        for e in disk:
            running = {"start": True, "kill": False}.get(e.op, running)
            if e.kind == "complete":
                claimed.setdefault(e.block, e.t)
            elif e.op == "ask_root":
                roots.add(e.block)
            elif e.op == "read" and e.code not in ("OK", "DEADLINE_EXCEEDED") and running:
                # A node finds damage only as it reads, so it may have claimed a damaged block.
                excused = disk[0].disk == "damaged" and e.code == "DATA_LOSS"
                if claimed.get(e.asked, e.began) < e.began and not excused:
                    if not any(history.loses(e.asked, root) for root in roots):
                        yield f"node {e.node} completed {e.asked}, and then a read gave {e.code}"


@rule
def nothing_is_claimed_before_it_is_synced(history):
    made = {slot_of(e.block) if e.block else e.slot: e.t for e in _origins(history)}
    for life in history.every_life():
        stopped, asked = None, {}
        for e in life:
            stopped = {"syncs_stop": e.t, "syncs_work": None}.get(e.op, stopped)
            if e.op == "ask_root":
                for block in history.chain(e.block):
                    asked.setdefault(block, e.t)
            elif stopped and e.kind == "complete" and made.get(e.slot, 0) > stopped:
                yield f"node {e.node} completed {e.block} though it could not sync"
            elif stopped and (e.kind == "rooted" or e.op == "set_root" and e.rooted):
                if asked.get(e.block, 0) > stopped:
                    yield f"node {e.node} rooted {e.block} though it could not sync"


def _origins(history):
    return reversed(history.all("offer") + history.all("signed"))


@rule
def the_root_moves_only_forward_and_as_told(history):
    for node in history.nodes:
        told = set()
        for disk in history.disks(node):
            roots = [(0, None)]
            for e in disk:
                if e.op == "ask_root":
                    told |= history.chain(e.block)
                if e.op == "status":
                    known = max((root for t, root in roots if t < e.began), key=slot_of)
                    if slot_of(e.root) < slot_of(known):
                        yield f"node {node}'s root went back from {known} to {e.root}"
                root = e.root if e.op == "status" else None
                if e.kind == "rooted" or e.op == "set_root" and e.rooted:
                    root = e.block
                if root is not None:
                    latest = max((root for _, root in roots), key=slot_of)
                    if root not in told or history.loses(root, latest):
                        yield f"node {node} rooted {root}: untold, or off the chain of {latest}"
                    roots.append((e.t, root))


@rule
def only_losers_are_pruned_and_only_after_the_root(history):
    for disk in history.every_disk():
        root = None
        for e in disk:
            if e.kind == "rooted":
                root = max(root, e.block, key=slot_of)
            elif e.kind == "pruned" and not history.loses(e.block, root):
                yield f"node {e.node} pruned {e.block}, which has not lost to its root {root}"


@rule
def parents_are_told_of_first(history):
    """Every life is followed from slot 0, so its replay and its live events leave nothing out."""
    for life in history.every_life():
        held, linked, rooted = set(), {None}, {None}
        for e in life:
            parent = history.blocks[e.block].parent if e.block in history.blocks else "unknown"
            if e.kind == "complete":
                held.add(e.block)
            elif e.kind == "connected":
                if e.block not in held or parent not in linked | rooted:
                    yield f"node {e.node} called {e.block} connected without it or its parent"
                linked.add(e.block)
            elif e.kind == "rooted":
                if e.block not in held or parent not in rooted:
                    yield f"node {e.node} rooted {e.block} without it, or before its parent"
                rooted.add(e.block)


@rule
def a_node_that_is_behind_claims_nothing(history):
    """It is not ready while alone, and never denies a block that all its peers had rooted."""
    rooted, known, cut, alone = defaultdict(set), {}, set(), set()
    for e in history.entries:
        if e.kind == "rooted":
            rooted[e.node].add(e.block)
        elif e.op == "cut":
            cut.add(e.node)
        elif e.op == "heal":
            cut.discard(e.node)
            alone.discard(e.node)
        elif e.op == "start":
            if e.disk != "kept":
                rooted[e.node], known = set(), {}
            peers = [rooted[node] for node in history.nodes if node != e.node]
            known[e.node] = e.life, set.intersection(*peers)
            if e.node in cut and e.t > history.rules.start_of(1):
                alone.add(e.node)
        elif e.node in alone and e.life == known.get(e.node, (None,))[0]:
            led = e.op == "published" and e.code == "OK"
            if e.kind == "ready" or e.ready or e.code == "NOT_FOUND" or led:
                yield f"node {e.node} acted as if caught up, having heard from nobody: {e.op}"
        elif e.op == "read" and e.code == "NOT_FOUND" and e.node in known:
            life, blocks = known[e.node]
            if e.life == life and e.asked in blocks:
                yield f"node {e.node} denied {e.asked}, which all its peers had rooted"


@rule
def nodes_never_crash(history):
    for e in history.all("crashed"):
        yield f"node {e.node} ended by itself, with {e.code}"


@rule
def datagrams_are_well_made(history):
    for e in history.all("bad_datagrams"):
        yield f"{e.count} datagrams from honest nodes were {e.flaw}"


@rule
def memory_is_bounded(history):
    for e in history.all("kill"):
        if e.peak_mb and e.peak_mb > 160:
            yield f"node {e.node} held {e.peak_mb:.0f} MB, which is over 160"
