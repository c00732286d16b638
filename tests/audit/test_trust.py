"""I7: shreds that bear a genuine set's signature, but were altered by a stranger or a validator."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from checker.record import name, payload, unname
from harness import CORES, sleep_until, wait_for
from harness.flood import Flood
from spec import shreds, wire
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
ALTERATIONS = (
    lambda s, whole: replace(s, payload=flip(s.payload)),
    lambda s, whole: replace(s, path=flip(s.path)),
    lambda s, whole: replace(whole[s.index - 1], index=s.index),
    lambda s, whole: with_header(s, previous=flip(s.header.previous)),
    lambda s, whole: with_header(s, length=s.header.length - 1, last=1),
    lambda s, whole: with_header(s, number=s.header.number ^ 1),
    lambda s, whole: with_header(s, k=s.header.k + 1, r=s.header.r - 1),
)
# A stranger's copy is false by its tag alone, and must not pass for the true one that follows it.
COPY = (lambda s, whole: s,)


def as_stranger(link, true, false, view=wire.TREE):
    """The false shred in the name of a member, whose key the sender lacks."""
    tag = link.seal(view, true)[10:18]
    return bytes([1, view]) + link.own[:8] + (flip(tag) if false == true else tag) + bytes(false)


def as_validator(link, true, false, view=wire.TREE):
    """The false shred with a right tag, which covers the header that it implies."""
    return link.seal(view, shreds.Shred.parse(bytes(false)))


def sign_as(cluster, leader, slot, parent, recipe):
    """The block that an honest leader makes of these bytes."""
    sets = shreds.cut(cluster.rules, cluster.keys[leader], slot, unname(parent), payload(recipe))
    block = name(slot, sets[-1][0].header.id)
    cluster.record.note("signed", block=block, parent=parent, recipe=recipe, valid=True)
    return block, sets


class Hops:
    """Who sends each shred of a slot to a node, under view 0."""

    def __init__(self, cluster, slot, node):
        self._cluster, self._trees = cluster, Trees(cluster.rules, slot)
        self._rank = cluster.rules.rank_of[cluster.key(node.index)]
        self.links = [wire.Link(cluster.rules.id, k, cluster.key(node.index)) for k in cluster.keys]

    def parent(self, shred):
        parents = self._trees.parents(shred.header.number, shred.index)
        return self._cluster.index_of(parents[self._rank])

    def link(self, shred):
        return self.links[self.parent(shred)]

    def datagram(self, shred):
        return self.link(shred).seal(wire.TREE, shred)


def drain(rogue, node):
    """Returns once the node has read all that was sent to it."""
    nonce = rogue.nonce()
    rogue.say(node.index, wire.PROBE, nonce)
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


@pytest.mark.parametrize("views", [[0], [0, 0, 0, 1]], ids=["one_view", "false_views"])
@pytest.mark.parametrize("forge", [as_stranger, as_validator])
def test_altered_shreds_cost_no_true_one_and_are_never_passed_on(make_cluster, forge, views):
    """The audit plays all but one node, which gets just k true shreds of each set, once each."""
    leader, crook = 1, 2
    cluster = make_cluster(
        [1000] * 5, rogue=True, leaders=[leader], slot_ms=LONG_SLOT_MS, coding="32:32", fanout=2
    ).start()
    rogue, (node, *played), chance = cluster.rogue, cluster.nodes, random.Random(7)
    for other in played:
        other.kill()
    alterations = ALTERATIONS + COPY if forge is as_stranger else ALTERATIONS
    block, sets = sign_as(cluster, leader, 0, None, [["body", len(alterations) * SET + 5000]])
    hops, onward = Hops(cluster, 0, node), Hops(cluster, 0, rogue)

    def give(some):
        for shred in some:
            rogue.raw(node.index, hops.datagram(shred))

    def spoil(some):
        for shred in some:
            number = shred.header.number
            false = alterations[number % len(alterations)](shred, sets[number])
            link = hops.links[crook] if forge is as_validator else hops.link(shred)
            rogue.raw(node.index, forge(link, shred, false, chance.choice(views)))

    # Every set is under way before any can fail, since a failure ends the trust for a while.
    later = []
    for whole in sets:
        k = whole[0].header.k
        true = chance.sample([shred for shred in whole if hops.parent(shred) != crook], k)
        never = [shred for shred in whole if shred not in true]
        early, few = true[1 : k // 2], k // 4
        give(true[:1])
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
    assert node.counter("sets_rechecked") or len(views) > 1, "nothing false was taken on trust"
    genuine = set(itertools.chain(*sets))
    assert {heard.body for heard in rogue.shreds_heard([wire.ANSWER])} <= genuine
    owed = {(wire.TREE, shred) for shred in genuine if onward.parent(shred) == node.index}
    wait_for(lambda: len(rogue.shreds_heard()) >= len(owed), "all that is owed to be relayed")
    drain(rogue, node)
    relayed = [(heard.kind, heard.body) for heard in rogue.shreds_heard()]
    assert owed and set(relayed) == owed and len(relayed) == len(owed)
    cluster.root = block


@pytest.mark.parametrize("forge", [as_stranger, as_validator])
def test_altered_shreds_neither_mend_nor_hide_a_bad_code(make_cluster, forge):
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
        rogue.raw(node.index, hops.datagram(shred))
    drain(rogue, node)
    for shred in first[K:]:
        false = replace(shred, payload=right[0][shred.index])
        rogue.raw(node.index, forge(hops.link(shred), shred, false))
    rogue.send(node.index, first[1:K])
    wait_for(lambda: node.told("invalid", 0), "the block to be found invalid")
    assert node.counter("sets_rechecked"), "nothing false was taken on trust"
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
                rogue.raw(node.index, forge(link, shred, chance.choice(ALTERATIONS)(shred, whole)))
        # Enough to have this set rebuilt from false shreds alone.
        for shred in sets[0]:
            false = replace(shred, payload=flip(shred.payload))
            rogue.raw(node.index, as_stranger(hops.link(shred), shred, false))

    def attack_and_publish(restarting):
        slot = cluster.next_slot(leader, after=0.8)
        recipe = [[slot, 4 * SET + 5000]]
        _, sets = sign_as(cluster, leader.index, slot, cluster.root, recipe)
        victims = {node: Hops(cluster, slot, node) for node in (flooded, *rest)}
        for node, hops in victims.items():
            for shred in (shred for whole in sets for shred in whole[:2]):
                rogue.raw(node.index, hops.datagram(shred))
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
