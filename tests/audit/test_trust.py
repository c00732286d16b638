"""I2 and I7: whole and bare shreds of a genuine set, altered by a stranger or a validator."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import pytest

from harness import CORES, sleep_until, wait_for
from harness.flood import Flood
from spec import maps, shreds, wire
from spec.trees import Trees

K = 32
SET = K * 1024
# One slot outlasts a test, so that no repair begins, and nothing depends on the machine's speed.
LONG_SLOT_MS = 60_000


def flip(data):
    return bytes([data[0] ^ 1]) + data[1:]


def with_header(shred, **fields):
    return replace(shred, header=replace(shred.header, **fields))


# Each gives a false shred for the same index, from a true one and the whole of its set.
WHOLE_ALTERATIONS = (
    lambda s, whole: replace(s, payload=flip(s.payload)),
    lambda s, whole: replace(s, path=flip(s.path)),
    lambda s, whole: replace(whole[s.index - 1], index=s.index),
    lambda s, whole: with_header(s, previous=flip(s.header.previous)),
    lambda s, whole: with_header(s, signer=flip(s.header.signer)),
    lambda s, whole: with_header(s, length=s.header.length - 1, last=1),
    lambda s, whole: with_header(s, number=s.header.number ^ 1),
    lambda s, whole: with_header(s, k=s.header.k + 1, r=s.header.r - 1),
)
BARE_ALTERATIONS = (
    lambda s, whole: replace(s.bare, payload=flip(s.payload)),
    lambda s, whole: replace(whole[s.index - 1].bare, index=s.index),
    lambda s, whole: replace(s.bare, payload=bytes(len(s.payload))),
    lambda s, whole: replace(s.bare, number=s.header.number ^ 1),
    lambda s, whole: replace(s.bare, set_id=flip(s.header.id)),
    # Unaltered copies, which vetting drops when one of the altered makes their set fail.
    lambda s, whole: s.bare if s.index % 4 else replace(s.bare, payload=flip(s.payload)),
)
# A stranger's copy is false by its tag alone, and must not pass for the true one that follows it.
COPY = (lambda s, whole: s,)


def kind_of(body, map_id):
    return map_id + (wire.BARE if isinstance(body, shreds.BareShred) else wire.TREE)


def as_stranger(link, true, false, map_id=0):
    """The false shred in a recorded datagram of a member, whose key the sender lacks."""
    kind = kind_of(false, map_id)
    true = true.bare if kind in wire.BARE_IN_TREES else true
    frame = link.frame(kind, true)
    tag = flip(frame[1:9]) if false == true else frame[1:9]
    return link.pack([frame[:1] + tag + frame[9:11] + bytes(false)], 0)


def as_validator(link, true, false, map_id=0):
    """The false shred with a right tag. That of a whole one covers the header that it implies."""
    if isinstance(false, shreds.Shred):
        # Nothing can be checked of a malformed shred, so any tag will do for that.
        with suppress(shreds.Malformed):
            false = shreds.Shred.parse(bytes(false))
    return link.seal(kind_of(false, map_id), false)


class Hops:
    """Who sends each shred of a slot to a node, under map 0, and in what form."""

    def __init__(self, cluster, slot, node):
        self._cluster, self._trees = cluster, Trees(cluster.rules, slot)
        self._rank = cluster.rules.rank_of[cluster.key(node.index)]
        self.links = [wire.Link(cluster.rules.id, k, cluster.key(node.index)) for k in cluster.keys]

    def parent(self, shred):
        tree = self._trees.tree(shred.header.number, shred.index)
        return self._cluster.index_of(tree.parents[self._rank])

    def hop(self, shred):
        return self._trees.hop(shred, self._rank)

    def link(self, shred):
        return self.links[self.parent(shred)]

    def datagram(self, shred):
        return self.link(shred).seal(*self.hop(shred))

    def whole_datagram(self, shred):
        return self.link(shred).seal(wire.TREE, shred)


def start_one_node(cluster):
    """The others start when the test ends. Slot 0 has begun by then, so they repair it at once."""
    cluster.nodes[0].start("empty")
    sleep_until(cluster.rules.start_of(0))
    return cluster.nodes[0]


def drain(rogue, node):
    """Returns once the node has read all that was sent to it."""
    nonce = rogue.nonce()
    rogue.say(node.index, wire.PROBE, nonce, wire.probe(wire.u64(1)))
    wait_for(lambda: rogue.messages_heard(wire.ALIVE, nonce), "an answer to a probe")


def ask_for_all(rogue, node, header):
    """Asks for every shred of a set, and waits for the answer to begin."""
    nonce, mark = rogue.nonce(), len(rogue.heard)
    rogue.say(node.index, wire.ASK_SHREDS, nonce, wire.ask_shreds(header.slot, header.id, (), 255))
    wait_for(
        lambda: (
            rogue.shreds_heard([wire.ANSWER], mark) or rogue.messages_heard(wire.NOTHING, nonce)
        ),
        "an answer about an unfinished set",
    )


@pytest.mark.parametrize("ids", [[0], [0, 0, 0, 1]], ids=["one_map", "false_maps"])
@pytest.mark.parametrize("form", ["whole", "bare"])
@pytest.mark.parametrize("forge", [as_stranger, as_validator])
def test_altered_shreds_cost_no_true_one_and_are_never_passed_on(make_cluster, forge, form, ids):
    """The audit plays all but one node, which gets just k true shreds of each set, once each."""
    leader, crook = 1, 2
    cluster = make_cluster(
        [1000] * 5, rogue=True, leaders=[leader], slot_ms=LONG_SLOT_MS, coding="32:32", fanout=2
    )
    rogue, node, chance = cluster.rogue, start_one_node(cluster), random.Random(7)
    alterations = BARE_ALTERATIONS if form == "bare" else WHOLE_ALTERATIONS
    alterations += COPY if form == "whole" and forge is as_stranger else ()
    block, sets = cluster.sign_as(leader, 0, None, [["body", len(alterations) * SET + 5000]])
    hops, onward = Hops(cluster, 0, node), Hops(cluster, 0, rogue)

    def give(some):
        for shred in some:
            rogue.raw(node.index, hops.datagram(shred))

    def spoil(some):
        for shred in some:
            number = shred.header.number
            false = alterations[number % len(alterations)](shred, sets[number])
            link = hops.links[crook] if forge is as_validator else hops.link(shred)
            # A parent's false bare shred cannot be told from a true one. That has its own test.
            if not (form == "bare" and forge is as_validator and hops.parent(shred) == crook):
                rogue.raw(node.index, forge(link, shred, false, chance.choice(ids)))

    # Every set is under way before any can fail, since a failure ends the trust for a while.
    later, due = [], set()
    for whole in sets:
        k = whole[0].header.k
        true = chance.sample([shred for shred in whole if hops.parent(shred) != crook], k)
        never = [shred for shred in whole if shred not in true]
        shape = maps.default_map(cluster.rules).shape
        certain = shape.certain(cluster.rules, k, len(whole) - k, whole[0].header.number)
        due |= {*true, *whole[:certain]}
        early, few = true[1 : k // 2], k // 4
        rogue.raw(node.index, hops.whole_datagram(true[0]))
        drain(rogue, node)
        spoil(never[:few] + early[:few])
        give(early)
        spoil(early[few:])
        ask_for_all(rogue, node, whole[0].header)
        later.append((true[k // 2 :], never))
    assert rogue.shreds_heard([wire.ANSWER]), "nothing of an unfinished set was served"
    for true, never in later:
        spoil(never + true)
        ask_for_all(rogue, node, true[0].header)
        give(true)
        spoil(never)
        drain(rogue, node)

    cluster.wait_complete(block)
    assert not node.told("complete")[0].repaired
    assert bool(node.counter("sets_rechecked")) == (form == "bare"), "it trusts only bare shreds"
    genuine = set(itertools.chain(*sets))
    assert {heard.body for heard in rogue.shreds_heard([wire.ANSWER])} <= genuine
    owed = {onward.hop(shred) for shred in due if onward.parent(shred) == node.index}
    wait_for(lambda: len(rogue.shreds_heard()) >= len(owed), "all that is owed to be relayed")
    drain(rogue, node)
    relayed = [(heard.kind, heard.body) for heard in rogue.shreds_heard()]
    assert owed and set(relayed) == owed and len(relayed) == len(owed)
    cluster.root = block


def test_a_parent_that_garbles_costs_only_spare_shreds_and_is_then_refused(make_cluster):
    leader, crook = 1, 2
    cluster = make_cluster(
        [1000] * 6, rogue=True, leaders=[leader], slot_ms=LONG_SLOT_MS, coding="32:32"
    )
    rogue, node = cluster.rogue, start_one_node(cluster)
    block, sets = cluster.sign_as(leader, 0, None, [["body", 4 * SET + 5000]])
    hops = Hops(cluster, 0, node)
    for whole in sets:
        for shred in whole:
            kind, body = hops.hop(shred)
            if hops.parent(shred) == crook and kind == wire.BARE:
                body = replace(body, payload=flip(body.payload))
            rogue.raw(node.index, hops.link(shred).seal(kind, body))
        drain(rogue, node)
    cluster.wait_complete(block)
    assert not node.told("complete")[0].repaired
    assert node.counter("garbled_sets") == 1
    garbled = [s for s in itertools.chain(*sets) if hops.parent(s) == crook and hops.hop(s)[1] != s]
    assert 0 < node.counter("from_garbler") < len(garbled), (
        "it refused too few, or an honest parent"
    )
    cluster.root = block


@pytest.mark.parametrize("form", ["whole", "bare"])
@pytest.mark.parametrize("forge", [as_stranger, as_validator])
def test_altered_shreds_neither_mend_nor_hide_a_bad_code(make_cluster, forge, form):
    """The false shreds are those of the right code, of which the leader signed one wrongly."""
    cluster = make_cluster(
        [1000] * 4, rogue=True, leaders=[3], slot_ms=LONG_SLOT_MS, coding="32:32"
    ).start()
    rogue, (node, *others), right = cluster.rogue, cluster.nodes, {}
    for other in others:
        other.kill()

    def spoil(fields, payloads):
        right[fields["number"]] = list(payloads)
        if fields["number"] == 0:
            payloads[K:] = map(flip, payloads[K:])

    bad = rogue.sign(0, None, [["body", SET + 5000]], spoil, valid=False)
    hops, first = Hops(cluster, 0, node), bad.sets[0]
    for shred in bad.sets[1] + first[:1]:
        rogue.raw(node.index, hops.whole_datagram(shred))
    drain(rogue, node)
    for shred in first[K:]:
        false = replace(shred.bare if form == "bare" else shred, payload=right[0][shred.index])
        rogue.raw(node.index, forge(hops.link(shred), shred, false))
    drain(rogue, node)
    assert not node.told("invalid"), "it judged the leader by shreds that the leader did not sign"
    rogue.send(node.index, first[1:K])
    wait_for(lambda: node.told("invalid", 0), "the block to be found invalid")
    assert bool(node.counter("sets_rechecked")) == (form == "bare"), "it trusts only bare shreds"
    for other in others:
        other.start()
        rogue.send(other.index, first)


def test_blocks_arrive_through_altered_shreds_loss_restarts_and_a_flood(make_cluster):
    """The audit knows each block beforehand, so its false shreds always beat the true ones."""
    cluster = make_cluster([1000] * 7 + [100], rogue=True, leaders=[0], coding="32:32", fanout=3)
    cluster.start().network.lose(15)
    rogue, (leader, flooded, *rest), chance = cluster.rogue, cluster.nodes, random.Random(8)
    doubted = 0

    def attack(node, hops, sets):
        for whole in sets[1:]:
            for shred in chance.sample(whole, chance.choice([4, 12, 24])):
                forge = chance.choice([as_stranger, as_validator])
                link = hops.link(shred) if forge is as_stranger else rogue.links[node.index]
                false = chance.choice(WHOLE_ALTERATIONS + BARE_ALTERATIONS)(shred, whole)
                rogue.raw(node.index, forge(link, shred, false, chance.randrange(2)))
        # Enough to have this set rebuilt from false shreds alone.
        for shred in sets[0]:
            false = replace(shred.bare, payload=flip(shred.payload))
            rogue.raw(node.index, as_stranger(hops.link(shred), shred, false, map_id=1))

    def attack_and_publish(restarting):
        slot = cluster.next_slot(leader, after=0.8)
        recipe = [[slot, 4 * SET + 5000]]
        _, sets = cluster.sign_as(leader.index, slot, cluster.root, recipe)
        victims = {node: Hops(cluster, slot, node) for node in (flooded, *rest)}
        for node, hops in victims.items():
            for shred in (shred for whole in sets for shred in whole[:2]):
                rogue.raw(node.index, hops.whole_datagram(shred))
        time.sleep(0.1)
        for node, hops in victims.items():
            attack(node, hops, sets)
        sleep_until(cluster.rules.start_of(slot) - 0.05)
        with ThreadPoolExecutor(1) as aside:
            restart = aside.submit(restarting.restart_alone)
            block = leader.publish(slot, cluster.root, recipe).block
            restart.result()
        live = [node.index for node in cluster.nodes if node is not restarting]
        cluster.record.note("measure", nodes=live, slots=[slot], within=1, repair=False)
        return block

    # Over 50,000 a second has the junk filtered by other threads.
    with Flood(cluster, flooded, 60_000 if CORES >= 8 else 1000):
        # A node that has restarted trusts again.
        for restarting in rest:
            doubted += restarting.counter("sets_rechecked")
            block = wait_for(lambda: attack_and_publish(restarting), "the leader to publish")
            cluster.finalize(block)
    assert doubted + flooded.counter("sets_rechecked"), "nothing false was taken on trust"
