"""Followers in two tiers, and an epoch for every slot or height, while every node fails.

`--churn SECONDS` makes the faults last longer, and `--seeds N` repeats each test with other faults.
"""

import itertools
import random
import shutil
import time

import pytest

from harness import CORES, wait_for
from harness.cluster import each
from harness.epochs import ChangingEngine, Epochs
from harness.ledger import Ledger
from harness.resumer import Resumer
from harness.signer import Signer

BLOCK_BYTES = 200_000 if CORES >= 16 else 50_000
# The founders are in every epoch and never lose data, so only their votes count. Two more nodes
# come and go, of which the validator file lists only the first. The rest are never listed.
FOUNDERS, TRANSIENTS, FIRST_TIER, LEAF, NEWCOMER = [0, 1, 2], [3, 4], [5, 6], 7, 8


def stakes_of(epoch):
    listed = [True] * 3 + [epoch // 11 % 2 == 0, epoch // 7 % 2 == 1] + [False] * 3
    return [1000 + 100 * (epoch * (n + 1) % 7) if it else None for n, it in enumerate(listed)]


def lay_out(cluster):
    """Node 0 has a remote signer. The leaf is fed by followers alone."""
    nodes = cluster.nodes
    nodes[0].allow_followers(anyone_up_to=2)
    nodes[1].allow_followers(listed=FIRST_TIER, anyone_up_to=1)
    nodes[2].allow_followers(anyone_up_to=5)
    for index in TRANSIENTS:
        nodes[index].name_upstreams(FOUNDERS)
    for index, sibling in zip(FIRST_TIER, FIRST_TIER[::-1]):
        nodes[index].name_upstreams([*FOUNDERS, sibling])
        nodes[index].allow_followers(listed=[LEAF, sibling], anyone_up_to=2)
    nodes[LEAF].name_upstreams(FIRST_TIER)
    for index in 1, 4, LEAF:
        Resumer(nodes[index])
    return Signer(nodes[0])


class Faults:
    """Each node suffers every fault that it may, in turn, and starts with another than the next."""

    def __init__(self, cluster, signer, seconds, seed, after_new_disk=lambda node: None):
        self._cluster, self._signer, self._after_new_disk = cluster, signer, after_new_disk
        self._seconds, self._seed = seconds, seed

    def run(self):
        each(self._cluster.nodes[:NEWCOMER], self._torment)

    def _torment(self, node):
        faults = [self._kept_disk, self._pause, self._cut_off, self._stay_down]
        if node.index == 0:
            faults.insert(1, self._lose_signer)
        if node.index not in FOUNDERS:
            faults = [self._empty_disk, self._old_disk, *faults, self._backup, self._empty_disk]
        chance, until = random.Random(f"{self._seed} {node.index}"), time.time() + self._seconds
        longest = min(5, self._seconds / 3)
        for turn in itertools.count(3 * node.index + self._seed):
            # The founders rest longer, since the ledger stands still while two of them are away.
            time.sleep(chance.uniform(0, longest * (2 if node.index in FOUNDERS else 1)))
            if time.time() > until:
                return
            faults[turn % len(faults)](node, chance.uniform(0.2, longest))

    def _kept_disk(self, node, seconds):
        node.restart_alone()

    def _stay_down(self, node, seconds):
        node.restart_alone(lambda: time.sleep(seconds))

    def _pause(self, node, seconds):
        node.pause()
        time.sleep(seconds)
        node.resume()

    def _cut_off(self, node, seconds):
        node.cut()
        time.sleep(seconds)
        node.heal()

    def _lose_signer(self, node, seconds):
        self._signer.stop()
        time.sleep(seconds)
        self._signer.start()

    def _empty_disk(self, node, seconds):
        node.restart_on("empty")
        self._after_new_disk(node)

    def _old_disk(self, node, seconds):
        node.kill()
        copy = shutil.copytree(node.data, node.folder / "copy")
        node.start()
        time.sleep(seconds)
        node.kill()
        shutil.rmtree(node.data)
        copy.rename(node.data)
        node.start("old")
        self._after_new_disk(node)

    def _backup(self, node, seconds):
        node.back_up()
        time.sleep(seconds)
        node.restart_on("backup")
        self._after_new_disk(node)


def wait_until_fed(node):
    """Waits for a new block that came to the node without repair."""
    before = len(node.told("complete"))

    def fed():
        return any(not e.replayed and not e.repaired for e in node.told("complete")[before:])

    wait_for(fed, f"node {node.index} to get a block by its feed")


@pytest.fixture
def seconds(pytestconfig):
    return pytestconfig.getoption("--churn")


def test_followers_and_an_epoch_in_every_slot_through_every_fault(make_cluster, seconds, seed):
    cluster = make_cluster(stakes_of(0), slot_ms=200, guarded=[0], last_slot=0, fanout=2)
    signer = lay_out(cluster)
    epochs = Epochs(cluster, stakes_of)
    cluster.start().network.lose(15)
    with Ledger(cluster, BLOCK_BYTES, 2, fork_chance=0.2, voters=FOUNDERS) as ledger:
        ledger.wait_for_progress(1)
        Faults(cluster, signer, seconds, seed).run()
        epochs.keep_changing = False
        each(cluster.nodes[FIRST_TIER[0] :], wait_until_fed)


def test_followers_and_an_epoch_at_every_height_through_every_fault(make_cluster, seconds, seed):
    stakes = [*stakes_of(0), None]
    cluster = make_cluster(stakes, schedule="consensus", guarded=[0], last_slot=0xFFFF, fanout=2)
    signer, newcomer = lay_out(cluster), cluster.nodes[NEWCOMER]
    newcomer.name_upstreams(FIRST_TIER[::-1])
    epochs = Epochs(cluster, lambda height: [*stakes_of(height), None])
    cluster.start(cluster.nodes[:NEWCOMER])
    wait_for(lambda: not cluster.nodes[0].status().signer_down, "the signer to connect")
    with ChangingEngine(cluster, BLOCK_BYTES, 2, epochs, FOUNDERS, passive=[6]) as engine:
        engine.wait_for_progress(4)
        with engine.halted():
            # These heights have epochs but no blocks, so the epochs so far are soon forgotten.
            engine.height += 64
        engine.wait_for_progress(1)
        cluster.network.lose(15)
        Faults(
            cluster, signer, seconds, seed, lambda n: n.allow_signing_from(engine.slot + 1)
        ).run()
        engine.wait_for_progress(1)
        each([cluster.nodes[FIRST_TIER[0]], cluster.nodes[LEAF]], wait_until_fed)
    # A newcomer replays the first heights by their ids alone. Their epochs are forgotten.
    cluster.network.lose(0)
    cluster.finalize(cluster.root)
    newcomer.start("empty")
    for block in cluster.chain()[:4]:
        assert newcomer.set_root(block).code == "OK"
        assert newcomer.await_block(block).code == newcomer.read(block).code == "OK"
