"""Slots that follow consensus, under an engine that numbers them `height × 2¹⁶ + round`."""

import itertools
import random
import time

import pytest

from checker.record import made_up, slot_of
from harness import CORES, wait_for
from harness.cluster import each
from harness.engine import Engine, slot_for
from harness.resumer import Resumer
from spec import wire

BLOCK_BYTES = 300_000 if CORES >= 16 else 50_000


def keep_disk(engine, node, chance):
    node.restart_alone()


def lose_disk(engine, node, chance):
    node.restart_on("empty")
    time.sleep(chance.uniform(0, 1))
    node.allow_signing_from(engine.slot + 1)


def restore_backup(engine, node, chance):
    node.back_up()
    time.sleep(chance.uniform(1, 3))
    node.restart_on("backup")
    node.allow_signing_from(engine.slot + 1)


def pause(engine, node, chance):
    node.pause()
    time.sleep(chance.uniform(0.2, 5))
    node.resume()


def part(engine, node, chance):
    """The node and its neighbour hear only each other, but their engines go on."""
    node.cluster.network.partition([node.index, node.index + 1])
    time.sleep(chance.uniform(0.2, 5))
    node.cluster.network.partition([])


def stop_engine(engine, node, chance):
    engine.attached.discard(node)
    time.sleep(chance.uniform(0.2, 5))
    engine.attached.add(node)


@pytest.mark.parametrize("height", [1, 2**40])
def test_an_engine_runs_through_every_fault(make_cluster, height):
    # Two nodes lose data, so a block that four have voted for is never lost.
    faults = [keep_disk, keep_disk, lose_disk, restore_backup, pause, part, stop_engine]
    cluster = make_cluster([1000] * 8, schedule="consensus", fanout=3).start()
    cluster.network.lose(15)
    for node in cluster.nodes:
        Resumer(node)

    def torment(index):
        chance, until = random.Random(height + index), time.monotonic() + 25
        while time.monotonic() < until:
            time.sleep(chance.uniform(1, 4))
            faults[index](engine, cluster.nodes[index], chance)

    with Engine(cluster, BLOCK_BYTES, quorum=4, height=height) as engine:
        engine.wait_for_progress()
        each(range(len(faults)), torment)
        each(cluster.nodes, engine.wait_until_led_by)
        engine.wait_for_progress()


def test_no_slot_is_signed_twice_on_a_kept_restored_or_lost_disk(make_cluster):
    cluster = make_cluster([1000] * 4, schedule="consensus").start()
    node = cluster.nodes[0]

    def sign_again():
        """The root is below these slots, so only the node's record and floor can refuse them."""
        codes = set()
        for slot in engine.led[node][-2:]:
            assert node.open_slot(slot).code == "OK"
            codes.add(node.publish(slot, cluster.root, [["again", 77]]).code)
        return codes

    with Engine(cluster, BLOCK_BYTES, quorum=3) as engine:
        for disk in "kept", "backup", "empty":
            engine.commits = True
            engine.wait_for_progress()
            if disk == "backup":
                node.back_up()
            with engine.halted():
                engine.commits = False
            for _ in range(3):
                engine.wait_until_led_by(node)
            engine.attached.discard(node)
            floor = engine.slot + 1
            # A node that fetched its own blocks back would refuse their slots for that reason.
            node.cut()
            node.restart_on(disk)
            if disk != "kept":
                assert sign_again() == {"FAILED_PRECONDITION"}
                assert node.allow_signing_from(floor).code == "OK"
                assert node.allow_signing_from(0).code == "OK", "a floor never falls"
            assert sign_again() == {"ALREADY_EXISTS"}
            node.heal()
            node.restart_on("kept")
            assert sign_again() == {"ALREADY_EXISTS"}
            engine.attached.add(node)
            engine.wait_until_led_by(node)
        engine.commits = True
        engine.wait_for_progress()


def test_a_node_comes_back_during_a_halt_with_its_calls_in_any_order(make_cluster):
    cluster = make_cluster([1000] * 5, schedule="consensus")
    cluster.start(cluster.nodes[1:]).network.lose(15)
    node, disks = cluster.nodes[0], itertools.cycle(["empty", "kept", "backup"])
    with Engine(cluster, BLOCK_BYTES, quorum=3, height=10_000) as engine:
        for turn, order in enumerate(itertools.permutations(range(3))):
            disk = next(disks)
            engine.wait_for_progress()
            with engine.halted():
                # The node misses a tip that is not rooted, and every peer forgets its openings.
                peer, behind = cluster.nodes[1], engine.skip_round(1)
                peer.open_slot(behind)
                tip = peer.publish(behind, cluster.root, [[behind, BLOCK_BYTES]]).block
                each(cluster.nodes[1:], lambda peer: peer.restart_on("kept"))
                node.restart_on(disk) if turn else node.start("empty")
                node.heal()
                assert not node.status().ready
                slot = engine.skip_round(node.index)
                calls = [
                    lambda: node.set_root(cluster.root),
                    lambda: node.open_slot(slot),
                    lambda: node.allow_signing_from(slot),
                ]
                assert [calls[n]().code for n in order] == ["OK"] * 3
                block = node.publish(slot, cluster.root, [[slot, BLOCK_BYTES]]).block
                assert node.await_block(tip).code == "OK"
                for peer in cluster.nodes[1:]:
                    assert peer.open_slot(slot).code == peer.await_block(block).code == "OK"
                node.wait_ready()
                if disk == "kept":
                    node.back_up()
                node.cut()
        node.heal()
        engine.attached.add(node)
        engine.wait_until_led_by(node)
        engine.wait_for_progress()


def test_another_keys_block_is_voided_unless_a_root_covers_it(make_cluster):
    cluster = make_cluster([1000] * 5, rogue=True, schedule="consensus").start()
    rogue, resumers = cluster.rogue, [Resumer(node) for node in cluster.nodes]
    informed, late, restarted, trusting = cluster.nodes
    rogue.put_off_shreds()

    def usurp():
        """The dishonest validator signs a round of node 0's, which the engines went past."""
        with engine.halted():
            engine.commits, slot = False, engine.skip_round(0)
        version = rogue.sign(slot, cluster.root, [[slot, BLOCK_BYTES]], usurped=True)
        rogue.serve(version)
        return slot, version.block

    with Engine(cluster, BLOCK_BYTES, quorum=3) as engine:
        engine.wait_for_progress()
        slot, block = usurp()
        informed.open_slot(slot)
        for node in late, restarted, trusting:
            assert node.await_block(block).signer == cluster.key(rogue.index).hex()
        assert informed.await_block(block, 3).code == "DEADLINE_EXCEEDED"
        resumers[restarted.index].may_resume = False
        restarted.restart_on("kept")
        for node in late, restarted:
            assert node.open_slot(slot).code == "OK"
            wait_for(lambda: block in node.blocks("voided"), "the block to be voided")
            assert node.read(block).code != "OK" and block not in node.forks()
            assert node.open_slot(slot, rogue.index).code == "FAILED_PRECONDITION"
        restarted.restart_on("kept")
        engine.commits = True
        engine.wait_for_progress()
        resumers[restarted.index].may_resume = True
        wait_for(lambda: block in trusting.blocks("pruned"), "the block to lose")
        assert trusting.await_block(block).code in ("NOT_FOUND", "UNAVAILABLE")

        # Consensus has the last word, even at a node that has voided the block.
        slot, block = usurp()
        informed.open_slot(slot)
        assert late.await_block(block).code == late.open_slot(slot).code == "OK"
        wait_for(lambda: block in late.blocks("voided"), "the block to be voided")
        with engine.halted():
            cluster.finalize(block)
            engine.height, engine.round, engine.commits = engine.height + 1, 0, True
        assert trusting.open_slot(slot).code == "FAILED_PRECONDITION"
        assert trusting.read(block).code == "OK"
        engine.wait_for_progress()


def test_a_leader_that_signs_a_round_twice_is_reported_by_all_that_opened_it(make_cluster):
    cluster = make_cluster([1000] * 5, rogue=True, schedule="consensus").start()
    rogue = cluster.rogue
    for node in cluster.nodes:
        Resumer(node)
    with Engine(cluster, BLOCK_BYTES, quorum=3, height=2**20) as engine:
        engine.wait_for_progress()
        with engine.halted():
            slot = engine.skip_round(rogue.index)
            versions = [rogue.sign(slot, cluster.root, [[n, 9]]) for n in (1, 2)]
            rogue.send(0, [version.sets[0][0] for version in versions], wire.LATER_WAVE)
            each(cluster.nodes, lambda node: node.open_slot(slot))
        cluster.due("equivocation", slot)
        for node in cluster.nodes:
            wait_for(lambda: node.told("equivocation", slot), "the proof")
        cluster.nodes[1].restart_alone()
        engine.wait_for_progress()


def test_wrong_calls_are_refused_or_given_up_and_stop_nothing(make_cluster):
    cluster = make_cluster([1000] * 3 + [0], schedule="consensus").start()
    node = cluster.nodes[0]
    with Engine(cluster, BLOCK_BYTES, quorum=3, proposers=range(3)) as engine:
        engine.wait_for_progress()
        with engine.halted():
            slot = engine.skip_round(0)
            assert node.publish(slot, cluster.root, [[0, 1]]).code == "FAILED_PRECONDITION"
            assert node.open_slot(slot, 3).code == "FAILED_PRECONDITION", "it has no stake"
            assert node.open_slot(slot).code == node.open_slot(slot).code == "OK"
            assert node.open_slot(slot, 1).code == "FAILED_PRECONDITION"
            assert node.publish(slot, cluster.root, [[0, 2]]).code == "OK"
        ghosts = [made_up(slot_for(engine.height + 10**6, n)) for n in range(1100)]
        for batch in range(0, len(ghosts), 100):
            each(ghosts[batch : batch + 100], lambda ghost: node.await_block(ghost, 0.1))
        with engine.halted():
            assert not node.set_root(ghosts[0]).rooted and not node.status().ready
        wait_for(lambda: ghosts[0] in node.blocks("root_refused"), "the root to be given up")
        far = slot_for(engine.height + 10**9, 0)
        cluster.name_leader(far, 1)
        assert node.open_slot(far).code == "OK"
        engine.wait_until_led_by(node)
        engine.wait_for_progress(20)
    cluster.finalize(cluster.root)
    assert node.await_block(made_up(slot_of(cluster.root))).code == "NOT_FOUND"
