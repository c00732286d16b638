"""The audit acknowledges, reports or stays silent, and sees which waves it is sent for that."""

import socket
import time

import pytest

from checker.record import made_up, slot_of
from harness import PATIENCE, sleep_until, wait_for
from harness.api import pb
from harness.ledger import Ledger
from spec import maps, wire
from spec.trees import Trees

SET = 32 * 1024
BODY = [["body", 2 * SET + 5000]]
LATER = [wire.TREE + map_id for map_id in maps.LATER_WAVES]


def sets_heard(rogue, slot, **options):
    bare = (heard.body.bare for heard in rogue.shreds_heard(**options))
    return {shred.number for shred in bare if shred.slot == slot}


def statuses_heard(rogue, sender):
    bodies = (h.body for h in rogue.heard[:] if h.kind == wire.MESSAGE and h.sender == sender)
    messages = map(wire.split_message, bodies)
    return [wire.decode_status(rest) for kind, _, rest in messages if kind == wire.STATUS]


def test_a_node_acknowledges_what_it_has_rebuilt_and_no_more(make_cluster):
    cluster = make_cluster([1000] * 3, rogue=True, leaders=[2], coding="32:32").start()
    cluster.nodes[1].kill()
    rogue, slot = cluster.rogue, cluster.next_slot(cluster.rogue, after=1.5)
    first, middle, last = rogue.sign(slot, made_up(slot - 2), BODY).sets
    rogue.wait_live(slot)
    began, before = time.monotonic(), len(statuses_heard(rogue, 0))

    def confirmations():
        return sum(slot in run for status in statuses_heard(rogue, 0) for run in status.done)

    rogue.send(0, first + middle[:31] + last)
    partial = {slot: {1: 1, 2: 0}}
    wait_for(lambda: partial in [it.lacking for it in statuses_heard(rogue, 0)], "the shortfall")
    assert not confirmations()
    rogue.send(0, middle)
    wait_for(lambda: confirmations() > 1, "repeated statuses that confirm the block")
    sleep_until(cluster.rules.start_of(slot) + 3)
    assert len(statuses_heard(rogue, 0)) - before <= 40 * (time.monotonic() - began)


@pytest.mark.parametrize("acknowledged", [set(), {0, 2}, {0, 1, 2}], ids=["none", "some", "all"])
@pytest.mark.parametrize(
    "block", ["any", pytest.param("first", marks=pytest.mark.xfail(reason="bug 758", strict=False))]
)
def test_partners_push_only_the_sets_that_are_not_acknowledged(make_cluster, acknowledged, block):
    """The audit has no stake, since a head that relays nothing would leave the others short."""
    cluster = make_cluster([1000] * 3 + [0], rogue=True, leaders=[0], coding="32:32").start()
    rogue, leader = cluster.rogue, cluster.nodes[0]
    lacking = {0, 1, 2} - acknowledged

    def pushed():
        """A node pushes for only a second, and blindly if the audit is kept from answering."""
        cluster.root = cluster.publish(leader, cluster.root, BODY)
        slot = slot_of(cluster.root)
        status = wire.encode_status(100, slot, [32 * (number in lacking) for number in range(3)])
        for _ in range(30):
            for node in cluster.nodes:
                rogue.say(node.index, wire.STATUS, slot, status)
            time.sleep(0.05)
        return sets_heard(rogue, slot, kinds=[wire.PUSH])

    if block == "first":
        assert pushed() == lacking
    else:
        wait_for(lambda: pushed() == lacking, "a block of which just the lacking sets are pushed")


def test_laps_bring_every_set_if_no_status_comes(make_cluster):
    stakes = [1000] * 3 + [0]
    cluster = make_cluster(stakes, rogue=True, leaders=[0], coding="32:32", acknowledge=False)
    cluster.root = cluster.start().publish(cluster.nodes[0], None, BODY)
    slot = slot_of(cluster.root)
    wait_for(lambda: sets_heard(cluster.rogue, slot, kinds=LATER) == {0, 1, 2}, "the laps")


def test_a_silent_address_is_sent_no_more_than_its_allowance_until_it_answers(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[0], coding="32:32")
    rogue, answer = cluster.rogue, cluster.rogue.answer

    def is_left_out():
        cluster.root = cluster.publish(cluster.nodes[0], cluster.root, [["body", 8 * SET]])
        cluster.wait_complete(cluster.root)
        time.sleep(1)
        return not sets_heard(rogue, slot_of(cluster.root))

    def answer_without_the_challenge(asker, request, nonce, rest):
        answer(asker, request, nonce, wire.probe(wire.u64(1)) if request == wire.PROBE else rest)

    rogue.answer = answer_without_the_challenge
    cluster.start()
    wait_for(is_left_out, "every node to give up the address")
    for node in cluster.nodes:
        heard = (h.datagram for h in rogue.shreds_heard() if h.sender == node.index)
        assert sum(map(len, heard)) <= 32 * 2**20 // len(cluster.rules.members)
    rogue.answer = answer
    wait_for(lambda: not is_left_out(), "the waves to come again")


def test_a_head_asks_for_a_map_that_it_missed_and_then_relays(make_cluster):
    """The audit plays the leader, and a stakeless member that is the wave's only recipient."""
    cluster = make_cluster([1000, 900, 0], rogue=True, leaders=[1], slot_ms=60_000, coding="32:32")
    head, leader, rogue = *cluster.nodes, cluster.rogue
    head.start("empty")
    link = wire.Link(cluster.rules.id, cluster.keys[1], cluster.key(0))
    some = cluster.sign_as(leader.index, 0, None, BODY)[1][0][:8]
    relay_map = maps.RelayMap(maps.FIRST_WAVE, maps.Shape(1, 40), b"\x80\x00\x01")
    (part,) = maps.sign_map(cluster.rules.id, cluster.keys[1], 0, relay_map, level=0)
    with socket.socket(type=socket.SOCK_DGRAM) as inbox:
        inbox.bind(("127.0.0.1", cluster.base_port + leader.index))
        inbox.settimeout(PATIENCE)
        for shred in some:
            rogue.raw(head.index, link.seal(wire.TREE + maps.FIRST_WAVE, shred))
        frames = (frame for _ in range(100) for frame in link.open(inbox.recv(2000)))
        messages = (wire.split_message(body) for _, body in frames)
        asked = next(message for message in messages if message[0] == wire.ASK_RELAY_MAP)
    assert asked[2] == wire.u64(0) + b"\1"
    rogue.say(head.index, wire.RELAY_MAP, 0, bytes(part))
    wait_for(lambda: len(rogue.shreds_heard()) >= len(some), "the shreds to be relayed")
    owed = {Trees(cluster.rules, 0, relay_map).hop(shred, rogue.rank) for shred in some}
    assert {(heard.kind, heard.body) for heard in rogue.shreds_heard()} == owed


def test_a_head_relays_nothing_more_once_the_first_waves_map_is_contested(make_cluster):
    """The audit plays the leader, and a stakeless member that is the wave's only recipient."""
    cluster = make_cluster([1000, 900, 0], rogue=True, leaders=[1], slot_ms=60_000, coding="32:32")
    head, leader, rogue = *cluster.nodes, cluster.rogue
    head.start("empty")
    link = wire.Link(cluster.rules.id, cluster.keys[1], cluster.key(0))
    block, sets = cluster.sign_as(leader.index, 0, None, BODY)
    sleep_until(cluster.rules.start_of(0))

    def announce(shreds_per_set):
        relay_map = maps.RelayMap(maps.FIRST_WAVE, maps.Shape(1, shreds_per_set), b"\x80\x00\x01")
        (part,) = maps.sign_map(cluster.rules.id, cluster.keys[1], 0, relay_map)
        rogue.say(head.index, wire.RELAY_MAP, 0, bytes(part))
        return part

    def hand(some):
        for shred in some:
            rogue.raw(head.index, link.seal(wire.TREE + maps.FIRST_WAVE, shred))

    earlier = announce(40)
    hand(sets[0][:8])
    wait_for(lambda: len(rogue.shreds_heard()) == 8, "the shreds to be relayed")
    rogue.parts.clear()
    announce(41)
    wait_for(lambda: earlier in rogue.parts, "the rival map to be shown")
    # These are enough to rebuild every set, but neither R1 nor R3 may send anything.
    hand(shred for each in sets for shred in each[8:44])
    cluster.wait_complete(block)
    time.sleep(1)
    assert len(rogue.shreds_heard()) == 8
    cluster.root = block


def test_a_hoarded_parent_is_spread_by_partners(make_cluster):
    """Repair is off, so nothing else can bring the parent."""
    cluster = make_cluster([1000] * 6, rogue=True, leaders=[5, 0], coding="32:32", repair=False)
    rogue, successor = cluster.start().rogue, cluster.nodes[0]

    def hoard():
        """On a slow machine, the statuses may come too late for one block."""
        parent = rogue.sign(rogue.next_slot(), None, BODY)
        sleep_until(cluster.rules.start_of(slot_of(parent.block)))
        rogue.send(successor.index, [it for each in parent.sets for it in each], wire.LATER_WAVE)
        time.sleep(1.5)
        return all(parent.block in node.blocks("complete") for node in cluster.nodes) and parent

    parent = wait_for(hoard, "the parent to reach every node")
    cluster.root = cluster.publish(successor, parent.block, BODY)
    cluster.wait_complete(cluster.root)


@pytest.mark.long
def test_a_withholder_loses_its_duty_but_not_its_blocks(make_cluster):
    """The audit answers every probe, and relays nothing."""
    cluster = make_cluster([1000] * 10, rogue=True, leaders=range(9), coding="32:32").start()
    rogue = cluster.rogue

    def demoted_by(node):
        members = node.api.ListPeers(pb.ListPeersRequest(), PATIENCE).members
        return {member.key for member in members if member.demoted}

    with Ledger(cluster, 9 * SET + 5000, quorum=6, varied=False) as ledger:
        for node in cluster.nodes:
            wait_for(lambda: demoted_by(node) == {cluster.key(rogue.index)}, "the demotion")
        first = cluster.slot() + 2
        ledger.wait_for_progress(10)
        slots = [slot for slot in map(slot_of, cluster.chain()) if slot >= first]
    cluster.record.note("measure", nodes=list(range(9)), slots=slots, within=1, repair=False)
    for slot in slots:
        assert sets_heard(rogue, slot) == set(range(10)), f"it was not sent all of slot {slot}"
        trees = rogue.trees(slot, maps.FIRST_WAVE)
        for tree in (trees.tree(number, index) for number in range(10) for index in range(32)):
            assert rogue.rank not in tree.parents, f"it had duty in slot {slot}"
