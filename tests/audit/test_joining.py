"""Nodes join a running ledger late, or come back to it after several epochs."""

import time

import pytest

from checker.record import made_up, slot_of
from harness import CORES, wait_for
from harness.api import named
from harness.cluster import each
from harness.engine import Engine, slot_for
from harness.ledger import Ledger
from harness.resumer import Resumer

BLOCK_BYTES = 300_000 if CORES >= 16 else 50_000


def wait_for_start(node, block):
    wait_for(lambda: named(node.status().start) == block, f"the node's chain to begin at {block}")


def test_a_joiner_is_put_right_after_wrong_calls_and_forgets_no_right_one(make_cluster):
    cluster = make_cluster([1000] * 5, schedule="consensus")
    cluster.start(cluster.nodes[1:]).network.lose(15)
    node = cluster.nodes[0]
    with Engine(cluster, BLOCK_BYTES, quorum=3, height=500) as engine:
        engine.wait_for_progress(30)
        chain = cluster.chain()
        start, middle = chain[-3], chain[10]
        node.start("empty")
        Resumer(node)
        for wrong in made_up(slot_of(start) + 2**30), made_up(slot_of(start)):
            assert node.start_from(wrong).code == "OK"
            assert not node.status().ready
            node.restart_on("kept")
            assert not node.status().ready
        node.cut()
        assert node.start_from(start).code == "OK"
        assert node.set_root(middle).code == "FAILED_PRECONDITION"
        node.restart_on("kept")
        node.heal()
        wait_for(lambda: start in node.blocks("rooted"), "the start to be fetched unasked")
        assert named(node.status().start) == start
        assert node.read(middle).code == node.await_block(middle).code == "OUT_OF_RANGE"
        assert node.read(slot=slot_of(middle) + 1).code == "OUT_OF_RANGE"
        assert node.open_slot(slot_of(middle)).code == "OK"
        assert node.start_from(middle).code == "FAILED_PRECONDITION"
        node.allow_signing_from(engine.slot + 1)
        engine.attached.add(node)
        engine.wait_until_led_by(node)

        node.cut()
        assert node.fill_from(0).code == node.fill_from(slot_of(middle)).code == "OK"
        node.restart_on("kept")
        node.heal()
        wait_for_start(node, middle)
        engine.wait_for_progress()
        assert node.read(chain[0]).code == "OUT_OF_RANGE", "the later request replaces the first"
        assert node.fill_from(0).code == "OK"
        for _ in range(3):
            time.sleep(0.1)
            node.restart_on("kept")
        wait_for_start(node, None)
        engine.wait_for_progress()
    cluster.finalize(cluster.root)
    node.restart_alone()


@pytest.mark.parametrize("in_order", [False, True], ids=["newest_first", "oldest_first"])
def test_a_newcomer_needs_one_epoch_and_an_empty_disk_all_of_them(make_cluster, in_order):
    cluster = make_cluster([1000] * 4 + [None], leaders=[0, 1, 2, 3], slot_ms=200, last_slot=39)
    founders, wiped, newcomer = cluster.nodes[:4], cluster.nodes[0], cluster.nodes[4]
    cluster.start(founders).network.lose(15)
    first = 40
    epochs = [
        cluster.epoch(first, [1000, 2000, 1000, 1000], [3, 1, 2], first + 14),
        cluster.epoch(first + 15, [1000] * 4, [2, 0], first + 29),
        cluster.epoch(first + 30, [1000] * 5, [1, 3, 0, 2]),
    ]
    for epoch in epochs:
        assert {node.add_epoch(epoch).code for node in founders} == {"OK"}
    with Ledger(cluster, BLOCK_BYTES, quorum=3, fork_chance=0.2) as ledger:
        wait_for(lambda: slot_of(cluster.root) >= first + 30, "a root in the last epoch")
        start = cluster.root
        newcomer.configure_start(start)
        newcomer.start("empty")
        Resumer(newcomer)
        assert newcomer.add_epoch(epochs[-1]).code == "OK"
        wiped.restart_on("empty")
        for epoch in epochs if in_order else epochs[::-1]:
            time.sleep(0.5)
            assert wiped.add_epoch(epoch).code == "OK"
        each([wiped, newcomer], lambda node: node.wait_ready())
        assert named(newcomer.status().start) == start
        assert newcomer.read(cluster.chain()[0]).code == "OUT_OF_RANGE"
        newcomer.restart_alone()
        assert newcomer.fill_from(0).code == "OK"
        wait_for_start(newcomer, None)
        assert [newcomer.add_epoch(epoch).code for epoch in epochs[::-1]] == ["OK"] * 3
        ledger.wait_for_progress()


def test_an_engine_brings_in_a_newcomer_at_the_last_moment(make_cluster):
    cluster = make_cluster([1000] * 4 + [None], schedule="consensus", last_slot=slot_for(21, 0) - 1)
    founders, newcomer = cluster.nodes[:4], cluster.nodes[4]
    cluster.start(founders).network.lose(15)
    with Engine(cluster, BLOCK_BYTES, quorum=3, proposers=range(4)) as engine:
        wait_for(lambda: engine.height == 21, "the first epoch to end")
        with engine.halted():
            # The start is the last block before the epoch that first lists the newcomer.
            epoch = cluster.epoch(slot_for(21, 0), [1000] * 5, leaders=[])
            newcomer.start("empty")
            assert newcomer.start_from(cluster.root).code == "OK"
            assert {node.add_epoch(epoch).code for node in cluster.nodes} == {"OK"}
            engine.attached.add(newcomer)
        engine.wait_for_progress()
        wait_for(lambda: len(newcomer.blocks("rooted")) > 5, "the newcomer to follow")
        founders[0].restart_on("empty")
        founders[0].add_epoch(epoch)
        engine.wait_for_progress()


def test_a_joiner_keeps_the_ancestors_of_its_start_that_it_had_completed(make_cluster):
    cluster = make_cluster([1000] * 4, schedule="consensus")
    node = cluster.start(cluster.nodes[1:]).nodes[0]
    with Engine(cluster, BLOCK_BYTES, quorum=3) as engine:
        engine.wait_for_progress(12)
        node.start("empty")
        # A gap parts these from the start, so the node cannot tell that they are its ancestors.
        for block in cluster.chain()[3:6]:
            assert node.open_slot(slot_of(block)).code == node.await_block(block).code == "OK"
        start = cluster.root
        assert node.start_from(start).code == "OK"
        engine.attached.add(node)
        wait_for(lambda: len(node.blocks("rooted")) > 3, "the root to move on from the start")
        node.restart_alone()
        assert node.fill_from(0).code == "OK"
        wait_for_start(node, None)
