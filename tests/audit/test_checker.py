"""The checker passes a good record, and fails it for the right reason after each of many edits."""

import pytest
from blake3 import blake3
from nacl.signing import SigningKey

from checker import liveness, safety, timing
from checker.record import Entry, name, payload
from spec import shreds
from spec.cluster import Rules

KEYS = [SigningKey(bytes([n]) * 32) for n in range(3)]
PUBLIC = [bytes(key.verify_key).hex() for key in KEYS]
FILE = dict(
    cluster="07" * 32, genesis_unix_ms=0, slot_ms=400, max_block_bytes=8_000_000,
    leaders=[PUBLIC[0], PUBLIC[0], PUBLIC[0], PUBLIC[2]],
    validator=[dict(key=key, stake=1, address="", link_mbit=0) for key in PUBLIC],
)  # fmt: skip
# Node 0 leads a trunk, a loser and a winner. Validator 2 then signs two versions of slot 3.
TRUNK, LOSER, WINNER, ONE, OTHER = (
    name(slot, bytes([n]) * 32) for n, slot in enumerate([0, 1, 2, 3, 3], 1)
)
PARENTS = {TRUNK: None, LOSER: TRUNK, WINNER: TRUNK, ONE: WINNER, OTHER: WINNER}


def shred(key, slot, data):
    return shreds.cut(Rules(FILE), KEYS[key], slot, None, data)[0][0]


def proof(key=2, slot=3, second=b"b"):
    return shreds.make_proof(shred(key, slot, b"a"), shred(key, slot, second)).hex()


def digest(block, length=100):
    return blake3(payload([[block, length]])).hexdigest()


class Story(list):
    """A good record of two nodes, in which node 1 restarts; and ways to edit it."""

    def __init__(self):
        super().__init__()
        self.life = {0: 1, 1: 1}
        self.add("setup", file=FILE, nodes=[0, 1], honest_keys=PUBLIC[:2])
        for node in 0, 1:
            self.add("start", node, disk="empty")
            self.add("ask_floor", node, slot=0)
            self.add("up", node)
        for block in TRUNK, LOSER, WINNER:
            made = dict(slot=int(block[0]), parent=PARENTS[block], recipe=[[block, 100]])
            self.add("offer", 0, **made)
            self.add("published", 0, code="OK", block=block, **made)
            self.event(0, "sent", block)
        for block in ONE, OTHER:
            self.add("signed", block=block, parent=WINNER, recipe=[[block, 100]], valid=True)
        self.add("due", kind="equivocation", slot=3, live=[0, 1])
        self.add("measure", nodes=[0, 1], slots=[0, 1, 2], within=1, repair=False)
        for node in 0, 1:
            self.hold(node, TRUNK, LOSER, WINNER, ONE)
            self.read(node, ONE, asked=None)
            self.event(node, "equivocation", slot=3, proof=proof())
            self.add("ask_root", node, block=WINNER)
            for kind, block in ("rooted", TRUNK), ("rooted", WINNER), ("pruned", LOSER):
                self.event(node, kind, block)
        self.restart()
        self.add("settle", slot=4, root=WINNER)
        for node in 0, 1:
            self.event(node, "missing", slot=4, at=4.2)
            self.read(node, TRUNK), self.read(node, WINNER), self.read(node, LOSER, "NOT_FOUND")
            self.add("forks", node, blocks=[ONE])
            self.add("proofs", node, proofs=[(3, proof())])
            self.add("status", node, ready=True, root=WINNER)

    def restart(self):
        self.add("kill", 1, peak_mb=20)
        self.add("cut", 1)
        self.life[1] = 2
        self.add("start", 1, disk="kept")
        self.add("up", 1)
        self.hold(1, TRUNK, WINNER, ONE, replayed=True)
        for block in TRUNK, WINNER:
            self.event(1, "rooted", block, replayed=True)
        self.event(1, "missing", slot=1, replayed=True)
        self.event(1, "equivocation", slot=3, proof=proof(), replayed=True)
        self.read(1, WINNER)
        self.add("status", 1, ready=False, root=WINNER)
        self.add("heal", 1)
        self.add("ask_root", 1, block=WINNER)

    def add(self, op, node=None, **fields):
        t = 2 + len(self) / 100
        usual = dict(t=t, began=t, op=op, node=node, life=self.life.get(node))
        self.append(Entry(usual | fields))

    def event(self, node, kind, block=None, **fields):
        fields = dict(slot=block and int(block[0]), at=2 + len(self) / 100) | fields
        self.add("event", node, kind=kind, block=block, **fields)

    def hold(self, node, *blocks, **fields):
        for block in blocks:
            self.event(node, "complete", block, parent=PARENTS[block], length=100, **fields)
            self.event(node, "connected", block, **fields)

    def read(self, node, block, code="OK", **fields):
        got = dict(block=block, length=100, hash=digest(block)) if code == "OK" else {}
        self.add("read", node, slot=int(block[0]), code=code, **dict(asked=block) | got | fields)

    def first(self, **fields):
        return next(e for e in self if all(e.get(key) == value for key, value in fields.items()))

    def last(self, **fields):
        return next(e for e in reversed(self) if all(e.get(k) == v for k, v in fields.items()))

    def insert_before(self, entry, op, **fields):
        self.insert(self.index(entry), Entry(t=entry.t - 0.001, op=op, node=entry.node, **fields))

    def move_last_before(self, entry):
        self.insert(self.index(entry), self.pop())


def gone(code):
    return dict(code=code, block=None, length=0)


def two_headers(story):
    story.add("overheard", headers=[bytes(shred(0, 1, data).header).hex() for data in (b"a", b"b")])


def prune_early(story):
    story.event(0, "pruned", LOSER)
    story.move_last_before(story.first(kind="rooted"))


def drop_before_any_root(story):
    story.read(0, LOSER, "NOT_FOUND")
    story.move_last_before(story.first(op="ask_root"))


def keep_a_loser_above_the_root(story):
    stray = name(7, bytes(32))
    story.add("signed", block=stray, parent=LOSER, recipe=[], valid=True)
    story.event(0, "complete", stray, parent=LOSER, length=0)
    story.move_last_before(story.first(kind="rooted"))


def root_the_loser(story):
    story.add("ask_root", 0, block=LOSER)
    story.add("set_root", 0, block=LOSER, rooted=True)


def deny_after_losing_the_disk(story):
    story.life[1] = 3
    story.add("start", 1, disk="empty")
    story.read(1, TRUNK, "NOT_FOUND")


def follow_consensus(story):
    """The same story where slots follow consensus, and nodes open them."""
    story[0]["file"] = FILE | dict(schedule="consensus")
    for up in [e for e in story if e.op == "up"]:
        for slot in range(5):
            story.insert_before(up, "ask_open", slot=slot)
    story.insert_before(story.first(op="status", life=2), "ask_root", block=WINNER)
    story.first(op="status", life=2).update(ready=True, tip=ONE)
    for missing in (e for e in story if e.kind == "missing" and not e.replayed):
        missing.update(at=5.3)
    return story


def usurp(story, signer=PUBLIC[2], opened=False):
    """Validator 2 signs slot 4, which node 0 leads."""
    block = name(4, bytes(32))
    story.add("signed", block=block, parent=WINNER, recipe=[], valid=True, usurped=True)
    if opened:
        story.add("open", 0, slot=4, code="OK")
    story.event(0, "complete", block, parent=WINNER, length=0, signer=signer)


def miss_a_slot_that_was_open_when_its_block_lost(story):
    follow_consensus(story).insert_before(story.first(kind="rooted"), "open", slot=1, code="OK")
    story.event(0, "missing", slot=1)


def miss_a_rooted_slot_whose_rival_lost(story):
    follow_consensus(story).hold(0, OTHER)
    story.add("ask_root", 0, block=ONE)
    story.event(0, "rooted", ONE), story.event(0, "pruned", OTHER)
    story.event(0, "missing", slot=3, at=9)


def join_late(story):
    story.life[1] = 3
    story.add("start", 1, disk="empty")
    story.add("ask_root", 1, block=WINNER, start=True)
    story.add("set_root", 1, block=WINNER, start=True, code="OK")
    return story


def fill_in_nothing(story):
    join_late(story).add("fill", 1, slot=0, code="OK")
    story.hold(1, WINNER), story.event(1, "rooted", WINNER), story.read(1, WINNER)


def resume(story, *but):
    """A subscriber that resumes is told all that node 0 has told, but for some of it."""
    for e in [e for e in story if e.kind and e.node == 0 and (e.kind, e.block) not in but]:
        story.add("resumed", 0, disk=1, told=e.kind, slot=e.slot, block=e.block)


def replay_a_prune_of_the_winner(story):
    story.event(1, "pruned", WINNER, replayed=True)
    story.move_last_before(story.first(kind="complete", life=2))


def fail_a_read_after_the_archive_is_back(story):
    story.add("archive_away"), story.add("archive_back")
    story.read(0, TRUNK, "UNAVAILABLE")


def lose_a_block_that_came_after_a_backup(story):
    story.life[1] = 3
    story.add("start", 1, disk="backup")
    story.hold(1, TRUNK), story.read(1, TRUNK, "DATA_LOSS")


def prune_on_a_backup(block, **fields):
    def edit(story):
        story.life[1] = 3
        story.add("start", 1, disk="backup")
        story.event(1, "pruned", block, **fields)

    return edit


def be_ready_below_a_root(story):
    story.add("set_root", 0, block=ONE, code="OK")
    story.add("status", 0, ready=True, root=WINNER, tip=WINNER)


def confirm_an_epoch(story, **status):
    story.add("epoch", slot=9, last=9, stakes=[5, None], leaders=[])
    story.add("add_epoch", 0, slot=9, settled=True, code="OK")
    usual = dict(root=WINNER, running=9, stake=5, epochs=[0, 9], lost_epochs=[])
    story.add("status", 0, **usual | status)


def feed_strangers(story, feeding):
    story.add("policy", 0, listed=["listed"], anyone_up_to=1)
    story.add("status", 0, root=WINNER, feeding=feeding)


def hoard_epochs(op, field):
    def edit(story):
        story.first(op="settle").update(root=name(99, bytes(32)))
        story.add(op, 0, **{field: list(range(66))})

    return edit


BREAKS = {
    "only_signed_blocks_complete": [
        lambda s: s.event(0, "complete", name(3, bytes(32)), parent=WINNER, length=100),
        lambda s: s.first(kind="complete").update(length=99),
        lambda s: s.last(kind="complete").update(parent=TRUNK),
        lambda s: s.first(op="signed").update(valid=False),
    ],
    "reads_give_the_signed_bytes": [
        lambda s: s.read(0, ONE, hash=digest(OTHER)),
        lambda s: s.read(0, ONE, length=99, hash=digest(ONE, 99)),
        lambda s: s.read(0, OTHER, asked=ONE),
        lambda s: s.first(op="read").update(code="DATA_LOSS", length=50, hash=digest(OTHER, 50)),
    ],
    "a_slot_changes_version_only_for_the_root": [lambda s: s.read(0, OTHER, asked=None)],
    "only_bad_blocks_are_invalid": [lambda s: s.event(0, "invalid", slot=2)],
    "missing_is_true": [
        lambda s: s.event(0, "missing", slot=2),
        lambda s: s.event(0, "missing", slot=100),
        lambda s: follow_consensus(s).event(0, "missing", slot=5, replayed=True),
        miss_a_slot_that_was_open_when_its_block_lost,
        miss_a_rooted_slot_whose_rival_lost,
    ],
    "an_opened_slot_is_given_its_time": [
        lambda s: follow_consensus(s).first(kind="missing", slot=4).update(at=3),
    ],
    "proofs_prove": [
        lambda s: s.first(op="event", slot=3, block=None).update(proof=proof(second=b"a")),
        lambda s: s.first(op="event", slot=3, block=None).update(proof=proof(key=1)),
        lambda s: s.first(op="proofs").update(proofs=[(3, proof(slot=7))]),
        lambda s: s.first(op="event", slot=3, block=None).update(proof=proof()[:-2]),
    ],
    "honest_leaders_sign_once": [
        lambda s: s.event(1, "equivocation", slot=1, proof=proof(0, 1)),
        lambda s: s.event(1, "complete", name(1, bytes(32))),
        two_headers,
    ],
    "proofs_are_told_once_and_kept": [
        lambda s: s.event(1, "equivocation", slot=3, proof=proof()),
        lambda s: s.event(0, "equivocation", slot=3, proof=proof()),
        lambda s: s.last(op="proofs").update(proofs=[]),
    ],
    "completed_blocks_stay": [
        lambda s: s.first(op="read", life=2).update(gone("UNAVAILABLE")),
        lambda s: s.read(0, TRUNK, "DATA_LOSS"),
        lambda s: s.read(0, ONE, "NOT_FOUND"),
        drop_before_any_root,
        fail_a_read_after_the_archive_is_back,
        lambda s: (s.add("archive_away"), s.read(0, ONE, "UNAVAILABLE")),
        lambda s: (s.read(0, TRUNK, "DATA_LOSS"), s.add("archive_damaged", blocks=[TRUNK])),
        lose_a_block_that_came_after_a_backup,
    ],
    "nothing_is_claimed_before_it_is_synced": [
        lambda s: s.insert_before(s.first(op="offer"), "syncs_stop"),
        lambda s: s.insert_before(s.first(op="ask_root"), "syncs_stop"),
    ],
    "the_root_moves_only_forward_and_as_told": [
        lambda s: s.first(op="status", life=2).update(root=TRUNK),
        lambda s: s.event(0, "rooted", ONE),
        root_the_loser,
    ],
    "only_losers_are_pruned_and_only_after_the_root": [
        lambda s: s.event(0, "pruned", WINNER),
        lambda s: s.event(0, "pruned", TRUNK),
        lambda s: s.event(0, "pruned", ONE),
        prune_early,
        replay_a_prune_of_the_winner,
        prune_on_a_backup(ONE, replayed=True, at=0),
        prune_on_a_backup(LOSER, replayed=True),
        prune_on_a_backup(LOSER),
    ],
    "parents_are_told_of_first": [
        lambda s: s.event(0, "connected", OTHER),
        lambda s: s.remove(s.first(kind="connected")),
        lambda s: s.remove(s.first(kind="rooted")),
    ],
    "a_node_that_is_behind_claims_nothing": [
        lambda s: s.first(op="status", life=2).update(ready=True),
        deny_after_losing_the_disk,
    ],
    "no_final_block_is_denied": [
        lambda s: s.read(0, TRUNK, "NOT_FOUND", asked=None),
        lambda s: s.add("awaited", 0, asked=WINNER, code="NOT_FOUND"),
    ],
    "waits_give_the_block_that_was_named": [
        lambda s: s.add("awaited", 0, asked=ONE, code="OK", block=OTHER, parent=WINNER, length=100),
    ],
    "only_a_slots_leader_counts": [
        lambda s: s.event(0, "voided", LOSER),
        lambda s: s.first(kind="complete").update(signer=PUBLIC[1]),
        lambda s: usurp(s, signer=PUBLIC[0]),
        lambda s: usurp(s, opened=True),
    ],
    "leaders_keep_to_their_floor": [
        lambda s: s.remove(s.first(op="ask_floor")),
        lambda s: s.remove(follow_consensus(s).first(op="ask_floor")),
        lambda s: follow_consensus(s).first(op="ask_floor").update(op="floor", code="OK", slot=1),
        lambda s: follow_consensus(s).add(**s.first(op="published") | dict(began=9)),
    ],
    "readiness_follows_the_named_roots": [
        be_ready_below_a_root,
        lambda s: s.first(op="status", life=2).update(current=True),
        lambda s: follow_consensus(s).add("status", 0, root=WINNER, why="NOT_READY_BEHIND"),
        lambda s: follow_consensus(s).add("status", 0, root=WINNER, why="NOT_READY_ISOLATED"),
        lambda s: follow_consensus(s).add("status", 0, why="NOT_READY_WRONG_TRANSPORT_KEY"),
    ],
    "a_joiner_says_nothing_of_what_is_before_its_start": [
        lambda s: join_late(s).event(1, "missing", slot=1),
        lambda s: join_late(s).read(1, LOSER, "NOT_FOUND"),
    ],
    "settled_epochs_are_accepted": [
        lambda s: s.add("add_epoch", 1, life=1, slot=9, settled=True, code="FAILED_PRECONDITION"),
        lambda s: s.add("add_epoch", 1, slot=9, settled=True, code="UNAVAILABLE"),
    ],
    "confirmed_epochs_are_kept_and_obeyed": [
        lambda s: confirm_an_epoch(s, epochs=[0]),
        lambda s: confirm_an_epoch(s, lost_epochs=[9]),
        lambda s: confirm_an_epoch(s, stake=1),
    ],
    "leaders_are_those_of_the_epochs": [
        lambda s: s.add("leaders", 0, slot=2, leaders=[PUBLIC[0], PUBLIC[0]]),
    ],
    "feeds_keep_to_the_policy": [
        lambda s: s.last(op="status").update(feeding=["stranger"]),
        lambda s: s.last(op="status").update(upstream=PUBLIC[0]),
        lambda s: feed_strangers(s, ["listed", "stranger"]),
    ],
    "old_epochs_are_forgotten": [
        hoard_epochs("status", "epochs"),
        hoard_epochs("epoch_files", "slots"),
    ],
    "followers_are_fed": [lambda s: s.add("upstreams", 1, named=[PUBLIC[0]])],
    "no_only_copy_is_deleted": [lambda s: s.add("copies", 0, lacking=[TRUNK])],
    "catching_up_stays_within_the_limit": [lambda s: s.add("disk_use", 0, most=2, limit=1)],
    "calls_are_answered": [lambda s: s.read(0, TRUNK, "DEADLINE_EXCEEDED")],
    "nodes_never_crash": [lambda s: s.add("crashed", 0, code=-6)],
    "datagrams_are_well_made": [lambda s: s.add("bad_datagrams", count=1, flaw="too long")],
    "memory_is_bounded": [lambda s: s.first(op="kill").update(peak_mb=161)],
    "all_slots_are_accounted_for": [
        lambda s: s.remove(s.last(kind="missing")),
        lambda s: follow_consensus(s).add("open", 0, slot=1 << 16, code="OK"),
    ],
    "events_that_are_due_come": [lambda s: s.remove(s.first(op="event", slot=3, block=None))],
    "the_rooted_chain_is_held": [
        lambda s: s.remove(s.last(op="read", block=TRUNK)),
        lambda s: s.remove(s.last(kind="rooted")),
        fill_in_nothing,
    ],
    "losers_are_dropped": [
        lambda s: s.read(0, LOSER),
        lambda s: s.remove(s.first(kind="pruned")),
        lambda s: s.last(op="forks").update(blocks=[LOSER]),
        keep_a_loser_above_the_root,
    ],
    "nodes_become_ready": [lambda s: s.last(op="status").update(ready=False)],
    "a_resumed_subscriber_misses_nothing": [
        lambda s: resume(s, ("pruned", LOSER)),
        lambda s: resume(s, ("complete", ONE)),
    ],
}
FLOOD = dict(least=10, rates=[10, 10, 10], arrived=30, overflowed=5, refused=25)
SLOW = {
    "worst block's share": [
        lambda s: s.first(kind="complete").update(t=3.5),
        lambda s: s.first(kind="complete").update(repaired=True),
    ],
    "neither complete nor missing": [lambda s: s.remove(s.first(kind="complete"))],
    "share of slots that were published": [lambda s: s.remove(s.first(kind="sent"))],
    "latest report of a missing slot": [lambda s: s.event(0, "missing", slot=10, t=7.1, at=7.1)],
    "longest wait for a proof": [lambda s: s.first(op="event", slot=3, block=None).update(t=6)],
    "slowest restart": [lambda s: s.last(op="up").update(t=9)],
    "catching up": [lambda s: s.add("behind", 1, root=WINNER, t=2)],
    "junk at the socket": [lambda s: s.add("flood", 0, **FLOOD | dict(rates=[10, 9, 20]))],
    "share of it that the node": [lambda s: s.add("flood", 0, **FLOOD | dict(refused=20))],
}


def cases(table):
    return [
        pytest.param(key, edit, id=f"{key}-{n}")
        for key in table
        for n, edit in enumerate(table[key])
    ]


def test_a_good_record_passes():
    assert liveness.verdict(Story()) == []
    assert all(figure.kept for figure in timing.figures(Story()))


def test_a_good_record_passes_where_slots_follow_consensus_and_a_subscriber_resumes():
    story = follow_consensus(Story())
    resume(story)
    assert liveness.verdict(story) == []


def test_a_slot_that_is_opened_between_its_blocks_loss_and_its_pruning_may_be_missing():
    story = follow_consensus(Story())
    story.insert_before(story.first(kind="pruned"), "open", slot=1, code="OK")
    story.event(0, "missing", slot=1, at=9)
    story.move_last_before(story.first(kind="pruned"))
    assert "missing_is_true" not in dict(liveness.verdict(story))


def test_a_good_record_passes_with_an_epoch_and_a_feed():
    story = Story()
    feed_strangers(story, ["stranger"])
    confirm_an_epoch(story)
    story.add("leaders", 0, slot=2, leaders=[PUBLIC[0], PUBLIC[2]])
    assert liveness.verdict(story) == []


def test_every_rule_is_shown_to_fail():
    assert {rule.__name__.lstrip("_") for rule in (*safety.RULES, *liveness.RULES)} == set(BREAKS)


@pytest.mark.parametrize("rule, edit", cases(BREAKS))
def test_a_broken_promise_fails(rule, edit):
    story = Story()
    edit(story)
    assert rule in dict(liveness.verdict(story))


@pytest.mark.parametrize("figure, edit", cases(SLOW))
def test_a_missed_timing_shows(figure, edit):
    story = Story()
    edit(story)
    assert any(f.name.startswith(figure) and not f.kept for f in timing.figures(story))
