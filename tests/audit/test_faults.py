"""A ledger runs on honest nodes while the network, their processes and their disks fail.

These tests mostly just do things. The checker then judges the record.
"""

import random
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from checker.record import History
from harness import CORES, wait_for
from harness.api import named
from harness.cluster import each
from harness.layout import erase, flip, is_freed, stored_blocks
from harness.ledger import Ledger

BLOCK_BYTES = 1_000_000 if CORES >= 16 else 200_000


def falling_stakes(count):
    return [10_000 // (rank + 4) for rank in range(count)]


def damage(node, chance):
    """Flips bits in some of a stopped node's blocks, cuts some short, and removes some."""
    blocks = sorted(stored_blocks(node.data).items())
    for _, places in chance.sample(blocks, (len(blocks) + 1) // 2):
        length = sum(place.length for place in places)
        how = chance.choice(["flip", "flip", "flip", "truncate", "remove"])
        if how == "remove" or not length:
            erase(places)
        elif how == "truncate":
            erase(places, chance.randrange(length))
        else:
            flip(places, chance.randrange(length), chance.randrange(8))


def keep_disk(node, chance):
    node.restart_alone()


def lose_disk(node, chance):
    node.kill()
    shutil.rmtree(node.data)
    node.start("empty")


def restore_old_disk(node, chance):
    node.kill()
    copy = node.folder / "copy"
    shutil.copytree(node.data, copy)
    node.start()
    time.sleep(chance.uniform(1, 3))
    node.kill()
    shutil.rmtree(node.data)
    copy.rename(node.data)
    node.start("old")


def damage_disk(node, chance):
    node.kill()
    claimed = node.blocks("complete")
    damage(node, chance)
    node.start("damaged")
    for block in claimed:
        node.read(block)


def pause(node, chance):
    node.pause()
    time.sleep(chance.uniform(0.2, 5))
    node.resume()


def cut_off(node, chance):
    node.cut()
    time.sleep(chance.uniform(0.2, 5))
    node.heal()


def test_every_fault_at_once_under_load(make_cluster):
    # Three nodes lose data, so a block that four have connected is never lost.
    faults = [keep_disk, keep_disk, lose_disk, restore_old_disk, damage_disk, pause, cut_off]
    cluster = make_cluster([1000] * 9, fanout=3, direct=False).start()
    cluster.network.lose(15)

    def torment(index):
        chance, until = random.Random(index), time.monotonic() + 30
        while time.monotonic() < until:
            time.sleep(chance.uniform(1, 4))
            faults[index](cluster.nodes[index], chance)

    with Ledger(cluster, BLOCK_BYTES, quorum=4, fork_chance=0.3) as ledger:
        ledger.wait_for_progress()
        each(range(len(faults)), torment)
        ledger.wait_for_progress()


@pytest.mark.parametrize("loss, within, repair", [(15, 1, False), (30, 3, True)])
def test_blocks_arrive_through_loss_with_a_tenth_down(
    make_cluster, benchmark, pytestconfig, loss, within, repair
):
    count = pytestconfig.getoption("--nodes") if benchmark else 20 if CORES >= 16 else 10
    # Every tenth by stake is down, from the richest on: crashed and cut off in turn.
    down = list(range(0, count, 10))
    live = [index for index in range(count) if index not in down]
    cluster = make_cluster(falling_stakes(count), leaders=live, fanout=6, direct=False).start()
    cluster.reads_at_once = not benchmark
    for index in down:
        cluster.nodes[index].cut() if index % 20 else cluster.nodes[index].kill()
    cluster.network.lose(loss)
    block_bytes = 8_000_000 if benchmark else BLOCK_BYTES
    with Ledger(cluster, block_bytes, quorum=count * 2 // 3, lag=10, varied=False) as ledger:
        wait_for(lambda: len(ledger.slots) >= 25, "25 slots")
        ledger.wait_for_progress(1)
    cluster.record.note("measure", nodes=live, slots=ledger.slots, within=within, repair=repair)
    time.sleep(3)
    counted = cluster.network.counters()
    assert counted["lost"] / counted["seen"] > 0.8 * loss / 100, "the kernel did not drop enough"
    for index in down:
        assert not cluster.nodes[index].told("complete"), "the kernel did not cut the node off"
        cluster.nodes[index].heal()


def test_all_nodes_killed_together_keep_their_chain(make_cluster):
    cluster = make_cluster([1000] * 4).start()
    chance = random.Random(2)
    with Ledger(cluster, BLOCK_BYTES, quorum=3, lag=2, fork_chance=0.3) as ledger:
        for _ in range(4):
            ledger.wait_for_progress(2)
            time.sleep(chance.uniform(0, 0.4))
            each(cluster.nodes, lambda node: node.restart_alone())
        ledger.wait_for_progress(2)


def test_a_partition_grows_two_forks_and_the_minority_joins_the_winner(make_cluster):
    cluster = make_cluster([1000] * 6, leaders=[0, 5]).start()
    trunk = cluster.publish(cluster.nodes[0], None, [[0, 1000]])
    cluster.finalize(trunk)
    cluster.network.partition([4, 5])
    tips = {0: trunk, 5: trunk}
    for turn in range(8):
        leader = 5 * (turn % 2)
        tips[leader] = cluster.publish(cluster.nodes[leader], tips[leader], [[turn, BLOCK_BYTES]])
    cluster.wait_complete(tips[0], cluster.nodes[:1])
    assert tips[0] not in cluster.nodes[4].blocks("complete"), "the kernel did not part them"
    assert not cluster.nodes[5].set_root(tips[0]).rooted
    assert cluster.nodes[5].read(tips[5]).code == "OK", "it pruned for a root that it lacks"
    cluster.network.partition([])
    cluster.finalize(tips[0])
    wait_for(lambda: tips[5] in cluster.nodes[5].blocks("pruned"), "a loser above the root to go")
    cluster.root = cluster.publish(cluster.nodes[5], tips[0], [["joined", BLOCK_BYTES]])


def test_twenty_forks_stay_until_the_root_moves_and_then_leave_the_disk(make_cluster, benchmark):
    cluster = make_cluster([1000] * 3, leaders=[0]).start()
    leader, block_bytes = cluster.nodes[0], 8_000_000 if benchmark or CORES >= 16 else BLOCK_BYTES
    trunk = cluster.publish(leader, None, [[0, 1000]])
    cluster.finalize(trunk)
    forks = [cluster.publish(leader, trunk, [[fork, block_bytes]]) for fork in range(20)]
    for node in cluster.nodes:
        for block in forks:
            node.fetch(block)
            cluster.wait_complete(block, [node])
    cluster.nodes[1].restart_alone()
    for node in cluster.nodes:
        assert set(node.forks()) >= set(forks)
    cluster.finalize(forks[10])
    for node in cluster.nodes:
        wait_for(lambda: len(node.blocks("pruned") & set(forks)) == 19, "the losers to be pruned")
        stored = stored_blocks(node.data)
        wait_for(
            lambda: [block for block in forks if not is_freed(stored[block])] == [forks[10]],
            "the losers, and only they, to leave the disk",
        )
        assert node.set_root(forks[11]).code != "OK" or wait_for(
            lambda: node.told("root_refused"), "a root off the chain to be refused"
        )
        assert node.set_root(forks[9]).code == "FAILED_PRECONDITION"
        # An ancestor of the root is confirmed, and the root does not go back to it (D1).
        assert node.set_root(trunk).code == "OK"
        assert node.set_root(forks[9]).code == "FAILED_PRECONDITION"
        assert named(node.status().root) == forks[10]


def test_an_empty_disk_catches_up_and_denies_nothing_meanwhile(make_cluster, benchmark):
    cluster = make_cluster([1000] * 5, leaders=range(5)).start()
    cluster.reads_at_once = False
    with Ledger(cluster, 8_000_000 if benchmark else BLOCK_BYTES, 4, varied=False) as ledger:
        ledger.wait_for_progress(20)
    cluster.finalize(cluster.root)
    node, chain = cluster.nodes[0], sorted(History(cluster.record).chain(cluster.root))
    node.kill()
    shutil.rmtree(node.data)
    node.cut()
    node.start("empty")
    assert node.publish(cluster.next_slot(node), None, [[0, 10]]).code != "OK"
    wait_for(
        lambda: node.told("missing", cluster.slot() - 8), "a lone node to report slots missing"
    )
    assert node.read(chain[0]).code == "UNAVAILABLE"
    cluster.record.note("behind", node=node.index, root=cluster.root)
    node.heal()
    while chain:
        wait_for(lambda: node.read(chain[-1]).code == "OK", "the node to catch up unasked")
        chain.pop()


def test_a_full_disk_relays_claims_nothing_and_recovers(make_cluster):
    cluster = make_cluster([1000] * 5, rogue=True, leaders=range(4), coding="32:32")
    node, rogue = cluster.nodes[0], cluster.rogue
    disk = node.data.parent
    cluster.mount_tmpfs(disk, "96m")
    cluster.start()

    def fill():
        with pytest.raises(OSError), open(disk / "filler", "ab", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))
        return node.status().disk_fault

    with Ledger(cluster, 100_000, quorum=3, varied=False) as ledger:
        ledger.wait_for_progress()
        wait_for(fill, "the node to report its full disk")
        assert node.told("disk_fault") or wait_for(lambda: node.told("disk_fault"), "the event")
        full_from = cluster.slot()

        def relays():
            slots = {h.body.bare.slot for h in rogue.shreds_heard() if h.sender == node.index}
            return any(
                slot > full_from + 3 and cluster.leader(slot) != node.index for slot in slots
            )

        wait_for(relays, "the node to go on relaying")
        node.restart_alone()
        wait_for(fill, "the restarted node to report its full disk")
        (disk / "filler").unlink()
        wait_for(lambda: node.told("disk_recovered"), "the node to recover")
        ledger.wait_for_progress()


@pytest.mark.parametrize("how", ["hang", "fail"])
def test_nothing_is_reported_while_syncs(make_cluster, how):
    cluster = make_cluster([1000] * 4, leaders=[1, 2, 3])
    node, shim = cluster.nodes[0], cluster.folder / "syncs.so"
    source = Path(__file__).parent / "harness/syncs.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
    node.environment["LD_PRELOAD"] = str(shim)
    cluster.start()
    with Ledger(cluster, 200_000, quorum=3) as ledger:
        ledger.wait_for_progress()
        (node.folder / f"syncs-{how}").touch()
        node.note("syncs_stop")
        try:
            ledger.wait_for_progress(5)
        finally:
            node.note("syncs_work")
            (node.folder / f"syncs-{how}").unlink()
        ledger.wait_for_progress()
        node.restart_alone()
