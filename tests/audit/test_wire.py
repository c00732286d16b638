"""The audit listens as a validator: nodes send what the document says, to whom it says."""

import functools
import time
from collections import defaultdict
from itertools import product

import pytest

from checker.record import name, payload, slot_of, unname
from harness import sleep_until, wait_for
from spec import maps, shreds, wire
from spec.trees import Trees


@pytest.mark.parametrize("coding", ["128:128", "32:32", "200:56", "33:7", "5:100"])
def test_a_leaders_shreds_are_those_of_the_second_implementation(make_cluster, coding):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[0, 3], coding=coding).start()
    full, expected = cluster.rules.set_bytes, set()
    for length in 0, 1025, full - 1, full, full + full // 3:
        parent, recipe = cluster.root, [[length, length]]
        cluster.root = cluster.publish(cluster.nodes[0], parent, recipe)
        slot = slot_of(cluster.root)
        sets = shreds.cut(cluster.rules, cluster.keys[0], slot, unname(parent), payload(recipe))
        assert name(slot, sets[-1][0].header.id) == cluster.root
        expected |= {shred for each_set in sets for shred in each_set}
    heard = {heard.body for heard in cluster.rogue.shreds_heard()}
    assert heard and heard <= expected | {shred.bare for shred in expected}
    # And the other way, with the data withheld as far as the code allows.
    rogue = cluster.rogue
    version = rogue.sign(rogue.next_slot(), cluster.root, [["theirs", full + full // 3]])
    rogue.wait_live(slot_of(version.block))
    for node in cluster.nodes:
        rogue.send(node.index, [s for each in version.sets for s in each[-each[0].header.k :]])
    cluster.root = version.block


def waves_that_explain(cluster, trees, heard, shred):
    """The ids of the waves in whose trees the audit's parent may have sent it this datagram."""
    header, rank, named = shred.header, cluster.rogue.rank, wire.map_id(heard.kind)

    def is_from_parent(wave):
        parent = wave.tree(header.number, shred.index).parents[rank]
        return parent is not None and heard.sender == cluster.index_of(parent)

    wave, first = trees(header.slot, named), trees(header.slot, maps.FIRST_WAVE)
    ids = []
    # A wave whose map the audit was not sent cannot be checked.
    if not wave or is_from_parent(wave) and (heard.kind, heard.body) == wave.hop(shred, rank):
        ids.append(named)
    # R3: a certain shred that a later wave helped to rebuild names map 2 in the first wave's tree.
    if heard.kind == wire.LATER_WAVE and heard.sender != cluster.leader(header.slot):
        first = first or trees(header.slot, maps.DEFAULT)
        certain = first.map.shape.certain(cluster.rules, header.k, header.r, header.number)
        if shred.index < certain and heard.body == shred and is_from_parent(first):
            ids.append(first.map.id)
    return ids


def test_each_shred_comes_once_and_from_its_parent_in_the_tree(make_cluster):
    stakes = [5000, 900, 800, 700, 600, 500, 400, 0, 650]
    cluster = make_cluster(stakes, rogue=True, leaders=[0, 1, 2], fanout=2, coding="32:32").start()
    rogue = cluster.rogue
    cluster.nodes[6].kill()
    whole = {}
    for leader in cluster.nodes[:3] * 2:
        parent, recipe = cluster.root, [[leader.index, 200_000]]
        cluster.root = cluster.publish(leader, parent, recipe)
        slot, key = slot_of(cluster.root), cluster.keys[leader.index]
        sets = shreds.cut(cluster.rules, key, slot, unname(parent), payload(recipe))
        whole |= {shred.bare: shred for each_set in sets for shred in each_set}
    cluster.wait_complete(cluster.root)
    sleep_until(cluster.rules.start_of(slot + 3))
    trees, relayed, forms = functools.cache(rogue.trees), defaultdict(list), set()
    for heard in rogue.shreds_heard(wire.IN_TREES):
        shred = whole[heard.body.bare]
        waves = waves_that_explain(cluster, trees, heard, shred)
        assert waves, f"no tree has node {heard.sender} send shred {shred.index} as {heard.kind}"
        if heard.sender != cluster.leader(shred.header.slot):
            relayed[shred].append(waves)
        if trees(shred.header.slot, wire.map_id(heard.kind)):
            forms.add(heard.kind)
    assert relayed
    for copies in relayed.values():
        assert any(len(set(waves)) == len(waves) for waves in product(*copies)), "R2"
    assert {wire.TREE + maps.FIRST_WAVE, wire.BARE + maps.FIRST_WAVE} <= forms


def test_a_small_block_comes_from_its_leader_and_is_not_relayed(make_cluster):
    cluster = make_cluster([1000] * 3, rogue=True, leaders=[0], direct=True, link_mbit=1000).start()
    rogue, recipe = cluster.rogue, [[1, 20_000]]
    cluster.root = cluster.publish(cluster.nodes[0], None, recipe)
    cluster.wait_complete(cluster.root)
    slot = slot_of(cluster.root)
    [whole] = shreds.cut(cluster.rules, cluster.keys[0], slot, None, payload(recipe))
    kinds = [wire.DIRECT, wire.BARE_DIRECT]
    wait_for(lambda: len(rogue.shreds_heard(kinds)) >= 20, "enough shreds to rebuild the set")
    for heard in rogue.shreds_heard(kinds):
        shred = whole[heard.body.index]
        owed = (wire.BARE_DIRECT, shred.bare) if shred.index % 4 else (wire.DIRECT, shred)
        assert (heard.sender, (heard.kind, heard.body)) == (0, owed)
    assert not rogue.shreds_heard([wire.TREE, wire.TREE + maps.FIRST_WAVE, *wire.BARE_IN_TREES])


def test_a_relay_forwards_at_once_never_twice_and_what_it_rebuilds(make_cluster):
    """The audit plays the leader, and a stakeless member whose parent is always the one relay."""
    cluster = make_cluster([1000, 1000, 0], rogue=True, leaders=[1], coding="32:32")
    relay, leader, rogue = *cluster.nodes, cluster.rogue
    cluster.start()
    leader.kill()
    link = wire.Link(cluster.rules.id, cluster.keys[1], cluster.key(0))
    slot = cluster.next_slot(leader, after=1)
    first = cluster.sign_as(leader.index, slot, None, [[1, 40_000]])[1][0]
    rogue.wait_live(slot)

    def hand(some):
        for shred in some:
            rogue.raw(relay.index, link.seal(wire.TREE, shred))

    hand(first[:1] * 3)
    wait_for(rogue.shreds_heard, "one shred to be relayed without its set")
    hand(first[:32])
    wait_for(lambda: len(rogue.shreds_heard()) >= 64, "the rebuilt shreds to be relayed")
    hand(first)
    time.sleep(0.5)
    heard = sorted(rogue.shreds_heard(), key=lambda heard: heard.body.index)
    owed = [Trees(cluster.rules, slot).hop(shred, rogue.rank) for shred in first]
    assert [(h.kind, h.body) for h in heard] == owed


def test_requests_are_answered_once_if_fresh_and_at_the_listed_address(make_cluster):
    cluster = make_cluster([1000] * 3, rogue=True, leaders=[2], coding="32:32").start()
    rogue = cluster.rogue
    parent = rogue.lead(None, [["parent", 40_000]])
    version = rogue.lead(parent.block, [["child", 70_000]])
    cluster.nodes[0].restart_alone()
    slot, block_id = unname(version.block)
    tail, mark = version.sets[-1], len(rogue.heard)

    def answers(kind=wire.ANSWER):
        return [heard.body for heard in rogue.shreds_heard([kind], mark)]

    def ask(request, rest, reply):
        nonce = rogue.nonce()
        rogue.say(0, request, nonce, rest)
        return wait_for(lambda: rogue.messages_heard(reply, nonce), f"a reply to {request}")[0][1]

    cluster.nodes[0].wait_ready()
    settings, epoch = cluster.rules.settings_digest(), wire.u64(0) + cluster.rules.epoch_digest()
    tip = settings + wire.u64(slot) + block_id + epoch
    assert ask(wire.ASK_STATUS, wire.u64(0), wire.TIP) == tip
    headers = b"".join(bytes(each[0].header) for each in reversed(parent.sets + version.sets))
    assert ask(wire.ASK_HEADERS, wire.u64(slot) + block_id + wire.u64(0), wire.HEADERS) == headers
    assert ask(wire.ASK_TAIL, wire.u64(slot + 1), wire.NOTHING) == b""

    three, now = wire.ask_shreds(slot, block_id, {0, 2}, 3), rogue.nonce()
    for nonce in now - 40 * 10**9, now + 40 * 10**9, now, now, now:
        rogue.say(0, wire.ASK_SHREDS, nonce, three)
    wait_for(lambda: len(answers()) >= 3, "three shreds")
    alive = ask(wire.PROBE, wire.probe(wire.u64(77)), wire.ALIVE)
    assert alive[:8] == wire.u64(77) and len(alive) == len(wire.alive(wire.u64(77)))
    time.sleep(0.5)
    assert len(answers()) == 3 and set(answers()) <= set(tail) - {tail[0], tail[2]}

    cluster.nodes[0].restart_alone()
    rogue.say(0, wire.ASK_SHREDS, now, three)
    time.sleep(0.5)
    assert len(answers()) == 3, "a restart made it answer a replayed request"

    rogue.say(0, wire.ASK_TAIL, rogue.nonce(), wire.u64(slot))
    assert wait_for(lambda: answers()[3:], "the tail")[0] in tail
    rogue.outlet.setblocking(False)
    with pytest.raises(BlockingIOError):
        rogue.outlet.recv(1)


def test_repair_is_served_within_a_quarter_of_the_link(make_cluster):
    cluster = make_cluster(
        [1000] * 3, rogue=True, leaders=[2], coding="32:32", link_mbit=40
    ).start()
    rogue = cluster.rogue
    version = rogue.lead(None, [["body", 70_000]])
    request = wire.ask_shreds(slot_of(version.block), version.sets[0][0].header.id, (), 32)
    began = time.monotonic()
    for _ in range(1000):
        rogue.say(0, wire.ASK_SHREDS, rogue.nonce(), request)
        time.sleep(0.003)
    served = wait_for(lambda: rogue.shreds_heard([wire.ANSWER]), "answers")
    # The size of a burst is not promised; one second's worth is allowed.
    assert sum(8 * len(h.datagram) for h in served) <= 10e6 * (time.monotonic() - began + 1)
