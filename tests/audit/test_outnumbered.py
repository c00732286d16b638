"""What holds although hostile validators have most of the stake, or lead many slots."""

import itertools

import pytest

from harness import wait_for
from harness.archive import Archive
from harness.layout import written_bytes
from harness.steps import open_slot, publish
from spec import shreds, wire
from test_hostile import BODY, flat, spoil_parity

pytestmark = pytest.mark.paths("one_hop")
HOSTILE = dict(rogue=True, schedule="consensus", coding="32:32")


def alone(make_cluster):
    """One honest node, whose only peer has nearly all the stake. Another starts only at the end."""
    cluster = make_cluster([1, 1, 100_000], **HOSTILE)
    node = cluster.nodes[0]
    cluster.start([node])
    node.allow_signing_from(0)
    return cluster, node


def test_a_badly_coded_block_is_not_completed_by_repair_or_after_a_restart(make_cluster):
    """Its data shreds are sound, so a node that did not check the code would complete it."""
    cluster = make_cluster([1000] * 3, **HOSTILE).start()
    rogue, (first, second) = cluster.rogue, cluster.nodes
    first.allow_signing_from(0)
    open_slot(cluster, 1, rogue.index)
    bad = rogue.sign(1, None, BODY, spoil_parity, valid=False)
    rogue.serve(bad)
    for node in first, second, first:
        assert node.open_slot(1).code == "OK"
        wait_for(lambda: node.fetch(bad.block) or node.told("invalid", 1), "it to be invalid")
        assert node.await_block(bad.block, within=0.3).code != "OK"
        node.restart_on("kept")
    cluster.finalize(publish(cluster, 2, first))


def test_a_node_whose_only_peer_is_hostile_keeps_its_chain_and_its_good_name(make_cluster):
    cluster, node = alone(make_cluster)
    rogue = cluster.rogue
    for slot in 1, 2:
        cluster.finalize(publish(cluster, slot, node))
    open_slot(cluster, 3, node.index)

    # In the node's slots, rooted and running: its own key's sets, and sets in the node's name.
    for slot, spoil in itertools.product((1, 2, 3), (None, shreds.in_the_name_of(cluster.key(0)))):
        versions = [
            shreds.cut(cluster.rules, rogue.key, slot, None, d, spoil) for d in (b"1", b"2")
        ]
        for kind in wire.HALF_PROOF, wire.LATER_WAVE, wire.ANSWER:
            rogue.send(node.index, flat(versions[0] + versions[1]), kind)
        rogue.wait_until_read(node)
    cluster.finalize(publish(cluster, 3, node))

    # A longer chain from genesis, which it signs rightly and serves.
    parent = None
    for slot in range(4, 9):
        open_slot(cluster, slot, rogue.index)
        version = rogue.sign(slot, parent, [[slot, 9]])
        rogue.serve(version)
        rogue.send(node.index, flat(version.sets), wire.LATER_WAVE)
        parent = version.block
    rogue.wait_until_read(node)
    chain = cluster.chain()
    cluster.finalize(publish(cluster, 9, node))
    node.restart_alone()
    assert node.blocks("connected") <= {*chain, cluster.root} and not node.proofs()


def test_most_of_the_stake_cannot_have_a_proof_confirmed_for_an_honest_leaders_slot(make_cluster):
    """The node goes past slot 1 without opening it. Only the audit's key has signed it."""
    cluster, node = alone(make_cluster)
    rogue = cluster.rogue
    cluster.name_leader(1, node.index)
    cluster.finalize(publish(cluster, 2, node))
    halves = [shreds.cut(cluster.rules, rogue.key, 1, None, d)[0][0] for d in (b"1", b"2")]
    for _ in range(20):
        rogue.send(node.index, halves, wire.HALF_PROOF)
        rogue.wait_until_read(node)
    # A proof that was taken has the time of this block to reach the disk.
    cluster.finalize(publish(cluster, 3, node))
    wait_for(lambda: node.told("unconfirmed_proof", 1), "the proof that the key signed twice")
    assert not node.proofs() and not node.told("equivocation")


def stored_bytes(node):
    return written_bytes(node.data)


def test_twenty_versions_of_a_slot_take_the_disk_of_about_four(make_cluster):
    size = 100_000
    cluster = make_cluster([1000] * 4, limit=size, **HOSTILE).start()
    rogue, leader = cluster.rogue, cluster.nodes[0]
    leader.allow_signing_from(0)
    open_slot(cluster, 1, rogue.index)
    versions = [rogue.sign(1, None, [[n, size]]) for n in range(20)]
    for version in versions:
        rogue.serve(version)
    # Each node begins with a version of its own, and is then shown the end of every other.
    for node in cluster.nodes:
        for version in versions[node.index :] + versions[: node.index]:
            rogue.send(node.index, version.sets[-1][:1], wire.HALF_PROOF)
            rogue.send(node.index, flat(version.sets), wire.LATER_WAVE)
            rogue.wait_until_read(node)
    cluster.due("equivocation", 1)
    for node in cluster.nodes:
        wait_for(lambda: node.told("equivocation", 1), "the proof")
        wait_for(lambda: node.told("complete", 1) or node.told("missing", 1), "a verdict")
        assert len(node.forks()) <= 5 and stored_bytes(node) < 6 * size
    cluster.finalize(publish(cluster, 2, leader, size))


@pytest.mark.parametrize(
    "pace", ["paced", pytest.param("burst", marks=pytest.mark.xfail(reason="bug 758", strict=False))]
)
def test_blocks_that_do_not_connect_stay_within_the_limit(make_cluster, pace):
    """They build on a block that was never sent, and are twice as large as the limit together."""
    size, count = 100_000, 40
    cluster = make_cluster([1000] * 3, limit=size, **HOSTILE)
    rogue, (node, leader), limit = cluster.rogue, cluster.nodes, size * count // 2
    Archive([node], limit)
    cluster.start()
    leader.allow_signing_from(0)
    cluster.name_leader(1, rogue.index)
    parent, most = rogue.sign(1, None, [[1, 9]]).block, 0
    for slot in range(2, 2 + count):
        if pace == "paced":
            wait_for(lambda: stored_bytes(node) <= limit - 3 * size, "the node to make room")
        open_slot(cluster, slot, rogue.index)
        version = rogue.sign(slot, parent, [[slot, size]])
        rogue.serve(version)
        rogue.send(node.index, flat(version.sets), wire.LATER_WAVE)
        rogue.wait_until_read(node)
        parent, most = version.block, max(most, stored_bytes(node))
        if pace == "paced" or slot == 1 + count:
            wait_for(lambda: node.told("complete", slot) or node.told("missing", slot), "a verdict")
            most = max(most, stored_bytes(node))
    assert size < most <= limit
    cluster.finalize(publish(cluster, slot + 1, leader, size))
