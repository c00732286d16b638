"""What may never happen. Each rule yields a sentence for each violation."""

from collections import defaultdict
from itertools import combinations
from math import inf

from blake3 import blake3

from checker.record import History, payload, size, slot_of
from spec.shreds import Header, Malformed, check_proof, conflict

RULES = []
# How a call may end if its node is killed meanwhile.
_CUT_SHORT = "UNAVAILABLE", "CANCELLED", "CHANNEL_CLOSED"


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
        completed, opened, on_the_clock = set(), set(), not history.rules.follows_consensus
        confirmed = {e.slot: e.t for e in reversed(life) if e.op == "open" and e.code == "OK"}
        undecided = set()
        for e in life:
            if e.kind == "complete" and e.block not in history.usurped:
                completed.add(e.block), undecided.add(e.block)
            elif e.kind in ("rooted", "pruned") and not on_the_clock:
                # A slot that is opened only after its block has lost is missing (S1). A block loses
                # when the root moves, and may be pruned a while later.
                lost = {e.block}
                if e.kind == "rooted":
                    lost = {block for block in undecided if history.loses(block, e.block)}
                undecided -= lost | {e.block}
                completed -= {it for it in lost if e.at < confirmed.get(slot_of(it), inf)}
            elif e.op == "ask_open":
                opened.add(e.slot)
            elif e.kind == "missing" and not on_the_clock and e.slot not in opened:
                yield f"node {e.node} called slot {e.slot} missing, which it had not opened"
            elif e.kind == "missing" and not e.replayed:
                if (
                    e.slot in map(slot_of, completed)
                    or on_the_clock
                    and e.at < history.rules.start_of(e.slot + 1)
                ):
                    yield f"node {e.node} called slot {e.slot} missing: it was complete, or running"


@rule
def an_opened_slot_is_given_its_time(history):
    """If slots follow consensus, only a root makes one missing sooner than 2.6 s after it opens."""
    for life in history.every_life() if history.rules.follows_consensus else ():
        asked = {e.slot: e.t for e in reversed(life) if e.op == "ask_open"}
        for e in life:
            is_early = e.kind == "missing" and e.at and e.at < asked.get(e.slot, -inf) + 2.5
            if is_early and not e.replayed and slot_of(_root_named(history, e)) < e.slot:
                yield f"node {e.node} gave up on slot {e.slot} too soon after its opening"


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
    honest = history.entries[0].honest_keys
    twice = {e.slot for e in history.events("equivocation")}
    twice |= {slot for e in history.all("proofs") for slot, _ in e.proofs}
    headers, blocks = defaultdict(list), defaultdict(set)
    for text in (text for e in history.all("overheard") for text in e.headers):
        header = Header.parse(bytes.fromhex(text))
        if header.signer == history.rules.leader_key(header.slot):
            headers[header.slot].append(header)
    for e in history.events("complete") + history.all("published"):
        blocks[e.slot] |= {e.block} - {None} - history.usurped
    twice |= {s for s, hs in headers.items() if any(conflict(*p) for p in combinations(hs, 2))}
    twice |= {slot for slot, versions in blocks.items() if len(versions) > 1}
    for slot in twice:
        if history.leader_key(slot) in honest:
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
    damaged = {block: e.t for e in reversed(history.all("archive_damaged")) for block in e.blocks}
    for disk in history.every_disk():
        claimed, lengths, restored, roots, running = {}, {}, set(), set(), False
        for e in disk:
            running = {"start": True, "kill": False}.get(e.op, running)
            if e.kind == "complete" and e.block not in history.usurped:
                if e.block not in claimed and e.replayed and disk[0].disk == "backup":
                    restored.add(e.block)
                claimed.setdefault(e.block, e.t)
                lengths[e.block] = e.length
            elif e.op == "ask_root":
                roots.add(e.block)
            elif e.op == "read" and e.code not in ("OK", "DEADLINE_EXCEEDED") and running:
                # A node finds damage only as it reads, so it may have claimed a damaged block.
                harmed = disk[0].disk == "damaged" or e.asked in restored
                excused = e.code == "DATA_LOSS" and (harmed or damaged.get(e.asked, inf) < e.t)
                if e.code == "UNAVAILABLE" and _archive_was_away(history, e):
                    # The root's ancestors can have moved, and what four of the largest blocks followed.
                    root = _root_named(history, e)
                    later = sum(lengths[b] for b in claimed if claimed[b] > claimed.get(e.asked, inf))
                    excused = e.asked != root and e.asked in history.chain(root)
                    excused |= later >= 4 * history.rules.max_block_bytes
                if claimed.get(e.asked, e.began) < e.began and not excused:
                    if not any(history.loses(e.asked, root) for root in roots):
                        yield f"node {e.node} completed {e.asked}, and then a read gave {e.code}"


def _root_named(history, entry):
    """The latest root that the entry's node had been given by then, in any life."""
    asked = (e for e in history.all("ask_root") if e.node == entry.node and e.t < entry.t)
    return max((e.block for e in asked), key=slot_of, default=None)


def _archive_was_away(history, call):
    """Whether it was away at any time during the call."""
    backs = [e.t for e in history.all("archive_back")] + [inf]
    spans = zip((e.t for e in history.all("archive_away")), backs)
    return any(away < call.t and call.began < back for away, back in spans)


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
    """A replay tells of losers before the root, so those go by the status that follows its start.

    A backup's list of losers may have been copied after its root, and so may go by a later one.
    """
    for disk in history.every_disk():
        root, at_replay = None, {e.life: e.root for e in reversed(disk) if e.op == "status"}
        before_restore = _root_named(history, disk[0]) if disk[0].disk == "backup" else None
        for e in disk:
            if e.kind == "rooted":
                root = max(root, e.block, key=slot_of)
            elif e.kind == "pruned":
                earlier = (at_replay.get(e.life), before_restore if e.at == 0 else None)
                winner = max(root, *earlier, key=slot_of) if e.replayed else root
                if not history.loses(e.block, winner):
                    yield f"node {e.node} pruned {e.block}, which has not lost to its root {winner}"


@rule
def parents_are_told_of_first(history):
    """Every life is followed from slot 0, so its replay and its live events leave nothing out."""
    for life in history.every_life():
        held, linked, rooted = set(), {None}, {None}
        # A joiner's chain begins at its start, or wherever filling in had got to.
        start = history.start_of(life)
        first = next((e.block for e in life if e.kind == "rooted"), start)
        first = first if first in history.chain(start) else None
        for e in life:
            parent = history.blocks[e.block].parent if e.block in history.blocks else "unknown"
            parent = None if e.block == first else parent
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
    """It is not ready while alone and untold, and denies no block that all its peers had rooted."""
    rooted, known, cut, alone = defaultdict(set), {}, set(), set()
    for e in history.entries:
        if e.kind == "rooted":
            rooted[e.node].add(e.block)
        elif e.op == "cut":
            cut.add(e.node)
        elif e.op == "heal":
            cut.discard(e.node)
            alone.discard(e.node)
        elif e.op in ("ask_root", "ask_no_root"):
            alone.discard(e.node)
        elif e.op == "start":
            if e.disk != "kept":
                rooted[e.node], known = set(), {}
            peers = [rooted[node] for node in history.nodes if node != e.node]
            known[e.node] = e.life, set.intersection(*peers)
            on_the_clock = not history.rules.follows_consensus
            if on_the_clock and e.node in cut and e.t > history.rules.start_of(1):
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
def no_final_block_is_denied(history):
    final = history.chain(
        max((e.block for e in history.events("rooted")), key=slot_of, default=None)
    )
    slots = set(map(slot_of, final))
    for e in history.all("read") + history.all("awaited"):
        if e.code == "NOT_FOUND" and (e.asked in final if e.asked else e.slot in slots):
            yield f"node {e.node} denied {e.asked or e.slot}, which is on the rooted chain"


@rule
def waits_give_the_block_that_was_named(history):
    for e in history.all("awaited"):
        block = history.blocks.get(e.asked)
        true = block and (e.asked, block.parent, size(block.recipe))
        if e.code == "OK" and (e.block, e.parent, e.length) != true:
            yield f"node {e.node} answered a wait for {e.asked} with {e.block}, or misdescribed it"


@rule
def only_a_slots_leader_counts(history):
    """A block names its true signer. Another key's is voided, and not taken once that is known."""
    for life in history.every_life():
        opened, named = {}, set()
        for e in life:
            if e.op == "open" and e.code == "OK":
                opened.setdefault(e.slot, e.t)
            elif e.op == "ask_root":
                named.add(e.block)
            elif e.kind == "voided" and e.block not in history.usurped:
                yield f"node {e.node} voided {e.block}, which its slot's leader signed"
            elif e.signer:
                slot, usurped = slot_of(e.block), e.block in history.usurped
                if usurped == (e.signer == history.leader_key(slot)):
                    yield f"node {e.node} named a wrong signer for {e.block}"
                elif usurped and (e.began or e.at) > opened.get(slot, inf):
                    if not any(e.block in history.chain(root) for root in named):
                        yield f"node {e.node} took {e.block}, knowing that another key leads"


@rule
def leaders_keep_to_their_floor(history):
    """No process signs until it is given one. If slots follow consensus, signed slots only rise."""
    for life in history.every_life():
        told = False
        for e in life:
            told |= e.op == "ask_floor"
            if e.op == "published" and e.code == "OK" and not told:
                yield f"node {e.node} signed slot {e.slot} without a floor"
    for disk in history.every_disk() if history.rules.follows_consensus else ():
        bars = []
        for e in disk:
            if e.op == "floor" and e.code == "OK":
                bars.append((e.t, e.slot))
            elif e.op == "published" and e.code == "OK":
                if any(t < e.began and e.slot < slot for t, slot in bars):
                    yield f"node {e.node} signed slot {e.slot} below its floor"
                bars.append((e.t, e.slot + 1))


@rule
def readiness_follows_the_named_roots(history):
    """It is not ready before a root is named, or below one. Nothing else is `Behind`."""
    rekeyed = {e.node: e.t for e in reversed(history.all("transport_key"))}
    for life in history.every_life():
        asked, confirmed = history.start_of(life), []
        told = [e.began or e.t for e in life if e.op in ("ask_root", "set_root", "no_root")]
        for e in life:
            if (e.ready or e.current) and e.t < min(told, default=inf):
                yield f"node {e.node} was ready before it was given the root"
            if e.op == "ask_root":
                asked = max(asked, e.block, key=slot_of)
            elif e.op == "set_root" and e.code == "OK" and e.block in history.blocks:
                confirmed.append(e)
            elif e.kind == "root_refused":
                confirmed = [call for call in confirmed if call.block != e.block]
            elif e.op == "status" and e.ready:
                if any(c.t < e.began and slot_of(c.block) > slot_of(e.tip) for c in confirmed):
                    yield f"node {e.node} was ready at {e.tip}, below a root that it was given"
            elif e.op == "status" and history.rules.follows_consensus:
                behind = e.why == "NOT_READY_BEHIND" and slot_of(e.root) < slot_of(asked)
                mute = e.why == "NOT_READY_WRONG_TRANSPORT_KEY" and rekeyed.get(e.node, inf) < e.t
                usual = e.why in ("NOT_READY_NO_EPOCH", "NOT_READY_UNCONFIRMED")
                if not (behind or mute or usual):
                    yield f"node {e.node} said {e.why}, with every named root held"


@rule
def a_joiner_says_nothing_of_what_is_before_its_start(history):
    """Until it is asked to fill in, it neither denies those slots nor calls them missing."""
    for disk in history.every_disk():
        start, since, unrooted = -1, inf, True
        for e in disk:
            if e.op == "set_root" and e.start and e.code == "OK" and unrooted:
                start, since = slot_of(e.block), e.t
            elif e.op == "ask_fill":
                start = min(start, e.slot)
            elif e.op == "ask_root" and e.start:
                start = min(start, slot_of(e.block))
            elif e.kind == "rooted":
                unrooted = False
            elif e.kind == "missing" or e.op == "read" and e.code == "NOT_FOUND":
                if e.slot < start and (e.began or e.at or _life_began(disk, e)) > since:
                    yield f"node {e.node} started at slot {start}, and yet judged slot {e.slot}"


def _life_began(disk, entry):
    return next(e.t for e in disk if e.op == "start" and e.life == entry.life)


@rule
def settled_epochs_are_accepted(history):
    """However late, early or often one comes. Only a node that is killed may fail the call."""
    for e in history.all("add_epoch"):
        kills = (kill for kill in history.all("kill") if (kill.node, kill.life) == (e.node, e.life))
        if e.settled and e.code != "OK":
            if e.code not in _CUT_SHORT or not any(kill.t < e.t for kill in kills):
                yield f"node {e.node} answered the true epoch of slot {e.slot} with {e.code}"


@rule
def confirmed_epochs_are_kept_and_obeyed(history):
    """A node lists those that it may not forget, across restarts too, and has its stake by them."""
    epochs = {e.slot: e for e in history.all("epoch")}
    for disk in history.every_disk():
        confirmed = {}
        for e in disk:
            if e.op == "add_epoch" and e.settled and e.code == "OK":
                confirmed.setdefault(e.slot, e.t)
            elif e.op == "status" and confirmed:
                known = {slot for slot, t in confirmed.items() if t < e.began}
                owed = known & history.epochs_kept(e.root)
                if gone := owed - (set(e.epochs) - set(e.lost_epochs)):
                    yield f"node {e.node} has lost epoch {min(gone)}, with its root at {e.root}"
                for epoch in (epochs[slot] for slot in owed if e.running is not None):
                    governs = epoch.last is not None and epoch.slot <= e.running <= epoch.last
                    if governs and e.stake != (epoch.stakes[e.node] or 0):
                        yield f"node {e.node} had a stake of {e.stake} in slot {e.running}"


@rule
def leaders_are_those_of_the_epochs(history):
    for e in history.all("leaders"):
        for slot, key in enumerate(e.leaders, e.slot):
            if key != history.leader_key(slot):
                yield f"node {e.node} named a wrong leader for slot {slot}"


@rule
def feeds_keep_to_the_policy(history):
    """A node feeds only whom its operator allows, and is fed only by an upstream that it names."""
    for node in history.nodes:
        named, listed, anyone_up_to = (), (), 0
        for e in history.of_node(node):
            if e.op == "upstreams":
                named = e.named
            elif e.op == "policy":
                listed, anyone_up_to = e.listed, e.anyone_up_to
            elif e.op == "status":
                if set(e.feeding or ()) - set(listed) and len(e.feeding) > anyone_up_to:
                    yield f"node {node} fed {len(e.feeding)} followers, among them a stranger"
                if e.upstream and e.upstream not in named:
                    yield f"node {node} was fed by {e.upstream}, which it does not name"


@rule
def no_only_copy_is_deleted(history):
    for e in history.all("copies"):
        if e.lacking:
            yield f"node {e.node} has {e.lacking[0]} on neither its disk nor its archive"


@rule
def catching_up_stays_within_the_limit(history):
    for e in history.all("disk_use"):
        if e.most > e.limit:
            yield f"node {e.node} had {e.most} bytes of blocks, with a limit of {e.limit}"


@rule
def calls_are_answered(history):
    """Only a wait may last as long as its client likes."""
    for e in history.entries:
        if e.code == "DEADLINE_EXCEEDED" and e.op != "awaited":
            yield f"node {e.node} never answered: {e.op} of {e.block or e.asked or e.slot}"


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
