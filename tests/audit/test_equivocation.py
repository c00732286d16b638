"""The audit leads, and signs two versions: in every way, for every victim, at every moment."""

import shutil
import subprocess
import threading
import time
from dataclasses import replace

import pytest

from checker.record import made_up, slot_of, unname
from harness import KESTREL, sleep_until, wait_for
from harness.cluster import each
from spec import shreds, wire
from spec.trees import Trees

pytestmark = pytest.mark.paths("one_hop", "lanes")
SET = 32 * 1024
BODY = [["first", 2 * SET], ["tail", 5000]]
# Enough copies that 15% loss cannot take all.
COPIES = 12


@pytest.fixture
def cluster(make_cluster):
    return make_cluster([1000] * 6, rogue=True, leaders=[5], coding="32:32", fanout=2).start()


def another_parent(slot):
    """It is in the same lane, of one or of two."""
    return made_up(max(0, slot - 2))


# For a completed block, each gives a set that conflicts with it.
RIVALS = {
    "other bytes": lambda sign, slot, parent: sign(slot, parent, [["other", 3 * SET]]).sets[0],
    "other middle": lambda sign, slot, parent: sign(slot, parent, [["first", SET], [2, SET]]).sets[
        1
    ],
    "other tail": lambda sign, slot, parent: sign(slot, parent, [BODY[0], [2, 5000]]).sets[2],
    "empty": lambda sign, slot, parent: sign(slot, parent, []).sets[0],
    "other parent": lambda sign, slot, parent: sign(slot, another_parent(slot), BODY).sets[0],
    "past the end": lambda sign, slot, parent: sign(slot, parent, [["first", 6 * SET]]).sets[5],
}


def accuse(cluster, victim, rival):
    """Gives one node a conflicting set, after which every node owes a proof."""
    cluster.rogue.send(victim, rival[:COPIES])
    cluster.due("equivocation", rival[0].header.slot)


@pytest.mark.parametrize("moment", ["complete", "no longer live", "rooted", "restarted"])
def test_a_second_version_for_one_node_is_proved_to_all_when_the_slot_is(cluster, moment):
    rogue, tip, rivals = cluster.rogue, None, []
    for victim, make in enumerate(RIVALS.values()):
        parent, tip = tip, rogue.lead(tip, BODY).block
        rivals.append((victim % 5, make(rogue.sign, slot_of(tip), parent)))
        if moment == "complete":
            accuse(cluster, *rivals.pop())
    if moment == "no longer live":
        sleep_until(cluster.rules.start_of(slot_of(tip) + 1) + 6)
    if moment in ("rooted", "restarted"):
        sleep_until(cluster.rules.start_of(slot_of(tip)))
        cluster.finalize(tip)
    if moment == "restarted":
        each(cluster.nodes, lambda node: node.restart_alone())
    cluster.network.lose(15)
    for victim, rival in rivals:
        accuse(cluster, victim, rival)
    for node in cluster.nodes:
        wait_for(lambda: len(node.told("equivocation")) == len(RIVALS), "all proofs to spread")
        for slot in {slot_of(block) for block in node.blocks("complete")}:
            node.read(slot=slot)
    cluster.root = tip


@pytest.mark.parametrize("order", ["rising", "falling"])
def test_each_rule_of_conflict_alone_is_proved(cluster, order):
    rogue = cluster.rogue
    for rule in 1, 2, 3, 4:
        slot = rogue.next_slot()
        first = rogue.sign(slot, None, [["short", 100]] if rule == 3 else BODY).sets[0]
        parent = another_parent(slot) if rule == 2 else None
        second = rogue.sign(slot, parent, [["other", 4 * SET]]).sets[{1: 0, 4: 1}.get(rule, 2)]
        assert shreds.conflict(first[0].header, second[0].header) == rule
        first, second = (first, second) if order == "rising" else (second, first)
        rogue.broadcast([first])
        rogue.send(rule, first[:COPIES])
        accuse(cluster, rule, second)


def test_versions_that_are_interleaved_are_never_combined(cluster):
    rogue = cluster.rogue
    for pick in (lambda index: index % 2, lambda index: index >= 32, lambda index: index == 31):
        slot = rogue.next_slot()
        versions = [rogue.sign(slot, None, [[seed, 2 * SET + 5000]]) for seed in "ab"]
        mixed = [
            [pair[pick(pair[0].index)] for pair in zip(*sets)]
            for sets in zip(versions[0].sets, versions[1].sets)
        ]
        rogue.broadcast(mixed)
        for node in cluster.nodes:
            rogue.send(node.index, [shred for each_set in mixed for shred in each_set])
        cluster.due("equivocation", slot)


def test_bare_shreds_of_another_version_are_never_combined(cluster):
    """Each set lacks one shred, and is offered the rival's, under either version's set id."""
    rogue, slot = cluster.rogue, cluster.rogue.next_slot()
    known, rival = (rogue.sign(slot, None, [[seed, 2 * SET + 5000]]) for seed in "ab")
    cluster.network.isolate_all()
    rogue.wait_live(slot)
    for node in cluster.nodes:
        for own, other in zip(known.sets, rival.sets):
            k, own_id = own[0].header.k, own[0].header.id
            rogue.send(node.index, own[: k - 1])
            rogue.send(node.index, [shred.bare for shred in other], wire.BARE)
            rogue.send(node.index, [replace(s.bare, set_id=own_id) for s in other], wire.BARE)
    for node in cluster.nodes:
        wait_for(lambda: node.told("missing", slot), "the slot to be missing")
        assert not node.told("complete") and not node.told("invalid")
    cluster.network.isolate_all(False)
    rogue.serve(known)
    cluster.finalize(known.block)


@pytest.mark.parametrize("minority", [1, 2])
def test_a_split_that_avoids_the_trees_is_proved_and_either_side_can_be_rooted(cluster, minority):
    """Each node gets a whole version, but no shred that it is the head of, and so would relay."""
    rogue, slot = cluster.rogue, cluster.rogue.next_slot()
    versions = [rogue.sign(slot, None, [[seed, 2 * SET + 5000]]) for seed in "ab"]
    trees = Trees(cluster.rules, slot)
    rogue.wait_live(slot)
    for node in cluster.nodes:
        for each_set in versions[node.index < minority].sets:
            quiet = [shred for shred in each_set if rogue.head_of(trees, shred) != node.index]
            rogue.send(node.index, quiet)
    cluster.due("equivocation", slot)
    for node in cluster.nodes:
        wait_for(lambda: node.told("equivocation"), "the split to be proved")
        node.read(slot=slot)
    rogue.serve(versions[1])
    sleep_until(cluster.rules.start_of(slot))
    cluster.finalize(versions[1].block)
    for node in cluster.nodes:
        assert node.read(slot=slot).block == versions[1].block


def test_the_version_of_a_lone_node_is_fetched_from_it_when_rooted(cluster):
    rogue, lone = cluster.rogue, cluster.nodes[0]
    lone.cut()
    slot = rogue.next_slot()
    common, rare = (rogue.sign(slot, None, [[seed, 2 * SET + 5000]]) for seed in "ab")
    rogue.wait_live(slot)
    for node in cluster.nodes[1:]:
        rogue.send(node.index, [shred for each_set in common.sets for shred in each_set])
    cluster.wait_complete(common.block, cluster.nodes[1:])
    lone.heal()
    rogue.serve(rare)
    lone.fetch(rare.block)
    cluster.wait_complete(rare.block, [lone])
    rogue.served.clear()
    sleep_until(cluster.rules.start_of(slot))
    cluster.finalize(rare.block)
    cluster.due("equivocation", slot)


def test_proofs_reach_nodes_that_were_away_survive_restarts_and_verify_offline(cluster):
    rogue, (dead, wiped, cut) = cluster.rogue, cluster.nodes[:3]
    block = rogue.lead(None, BODY).block
    dead.kill(), wiped.kill(), cut.cut()
    shutil.rmtree(wiped.data)
    rogue.send(4, RIVALS["empty"](rogue.sign, slot_of(block), None)[:COPIES])
    wait_for(lambda: cluster.nodes[3].told("equivocation"), "the proof")
    time.sleep(6)
    dead.start(), wiped.start("empty"), cut.heal()
    cluster.due("equivocation", slot_of(block))
    for node in cluster.nodes:
        wait_for(lambda: node.told("equivocation"), f"node {node.index} to get the proof")
    each(cluster.nodes, lambda node: node.restart_alone())

    def verify(proof):
        (cluster.folder / "proof").write_bytes(proof)
        command = [KESTREL, "verify-proof", "proof", "--validators", "validators.toml"]
        return subprocess.run(command, cwd=cluster.folder, capture_output=True).returncode

    proof = bytes.fromhex(dead.proofs()[0][1])
    first, _ = shreds.check_proof(cluster.rules, proof)
    sets = rogue.sign(slot_of(block), None, BODY).sets
    assert verify(proof) == 0
    assert verify(proof[:-1] + bytes([proof[-1] ^ 1])) == 1
    assert verify(shreds.make_proof(first, first)) == 1
    assert verify(shreds.make_proof(sets[0][0], sets[1][0])) == 1


def test_unfinished_versions_that_part_in_their_middles_are_proved_after_a_kill(cluster):
    rogue, slot = cluster.rogue, cluster.rogue.next_slot()
    short, long = (rogue.sign(slot, None, [["same", 5 * SET], [seed, 8 * SET]]) for seed in "ab")
    cluster.network.isolate_all()
    rogue.wait_live(slot)
    for node, sets in zip(cluster.nodes, (short.sets[:6], long.sets[:12])):
        rogue.send(node.index, [each_set[0] for each_set in sets], wire.LATER_WAVE)
    time.sleep(3)
    each(cluster.nodes[:2], lambda node: (node.kill(), node.start()))
    cluster.network.isolate_all(False)
    for node in cluster.nodes:
        wait_for(lambda: node.told("equivocation", slot), "the versions to meet")
    proof = bytes.fromhex(cluster.nodes[4].proofs()[0][1])
    (cluster.folder / "proof").write_bytes(proof)
    command = [KESTREL, "verify-proof", "proof", "--validators", "validators.toml"]
    assert proof[0] == 3 and subprocess.run(command, cwd=cluster.folder).returncode == 0


def test_a_proof_that_is_outside_the_coding_rule_is_adopted(cluster):
    def too_few_recoveries(fields, payloads):
        fields["r"] = 1
        del payloads[fields["k"] + 1 :]

    rogue, slot = cluster.rogue, cluster.rogue.next_slot()
    halves = [rogue.sign(slot, None, [[seed, 9]], too_few_recoveries, False) for seed in "ab"]
    rogue.wait_live(slot)
    rogue.send(0, [half.sets[0][0] for half in halves], wire.HALF_PROOF)
    cluster.due("equivocation", slot)


def test_an_honest_leader_cannot_be_framed(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[0], coding="32:32").start()
    rogue, leader = cluster.rogue, cluster.nodes[0]
    blocks = [cluster.publish(leader, None, BODY) for _ in range(2)]
    slot = slot_of(blocks[1])
    cluster.wait_complete(blocks[1])

    def sets_heard():
        whole = (heard.body for heard in rogue.shreds_heard(wire.WHOLE))
        return {(shred.header.slot, shred.header.number): shred for shred in whole}

    wait_for(lambda: (slot, 0) in sets_heard(), "the block's first set to be heard")
    true = sets_heard()
    elsewhere = type(cluster.rules)(cluster.file | dict(cluster="00" * 32))
    as_the_leader = shreds.in_the_name_of(cluster.key(0))
    rivals = [
        *true.values(),
        shreds.cut(cluster.rules, rogue.key, slot, None, b"signed by another")[0][0],
        shreds.cut(cluster.rules, rogue.key, slot, None, b"forged", as_the_leader)[0][0],
        shreds.cut(elsewhere, cluster.keys[0], slot, None, b"signed for another cluster")[0][0],
        shreds.cut(cluster.rules, rogue.key, slot, unname(blocks[0]), b"")[0][0],
    ]
    for node in cluster.nodes:
        for rival in rivals:
            for kind in wire.HALF_PROOF, wire.TREE, wire.ANSWER, wire.LATER_WAVE:
                rogue.send(node.index, [true[slot, 0], rival], kind)
            time.sleep(0.1)
    cluster.root = cluster.publish(leader, blocks[1], BODY)


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
def test_a_leader_that_crashes_mid_block_will_not_sign_the_slot_again_on_a_disk(make_cluster, disk):
    cluster = make_cluster(
        [1000] * 5, rogue=True, leaders=[0], slot_ms=4000, coding="32:32"
    ).start()
    leader, copy = cluster.nodes[0], cluster.folder / "copy"
    leader.kill()
    shutil.copytree(leader.data, copy)
    leader.start()
    leader.wait_ready()
    slot = cluster.next_slot(leader, after=0.5)
    sleep_until(cluster.rules.start_of(slot))
    killed = threading.Event()

    def crash_once_heard():
        wait_for(cluster.rogue.shreds_heard, "the first sets")
        leader.kill()
        killed.set()

    assert leader.publish(slot, None, BODY, before_finish=crash_once_heard).code != "OK"
    wait_for(killed.is_set, "the leader to end")
    if disk != "kept":
        shutil.rmtree(leader.data)
    if disk == "old":
        copy.rename(leader.data)
    leader.start(disk)
    leader.wait_ready()
    assert leader.publish(slot, None, [["again", 3 * SET]]).code != "OK"
    cluster.root = cluster.publish(leader, None, BODY)


def test_each_of_hundreds_of_proofs_spreads_from_one_node_through_loss(make_cluster, benchmark):
    """In a small cluster every push of a proof may be lost, but only one time in some hundreds."""
    cluster = make_cluster([1000] * 6, rogue=True, leaders=[5], slot_ms=50).start()
    rogue, slot, proofs = cluster.rogue, cluster.rules.stride - 1, 1200 if benchmark else 100
    cluster.network.lose(15)
    for turn in range(proofs):
        # Signing may take longer than a slot, and nodes take no set of a slot that is long over.
        slot = max(slot + cluster.rules.stride, cluster.rules.slot_at(time.time() + 0.5))
        one, other = (rogue.sign(slot, None, [[seed, 2000]]).sets[0] for seed in "ab")
        sleep_until(cluster.rules.start_of(slot) - 0.5)
        rogue.send(turn % 5, one[:COPIES])
        accuse(cluster, turn % 5, other)
    for node in cluster.nodes:
        wait_for(lambda: len(node.told("equivocation")) >= proofs, "all proofs to spread")
