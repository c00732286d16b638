"""A cluster under load, with a stand-in for consensus that names cuts."""

import os
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass

import pytest

from harness import PATIENCE, REPOSITORY, sleep_until, wait_for
from harness.cluster import Cluster, each
from trials import rules
from trials.client import Client

# A block is built on once so many nodes have connected it, so one lost disk never loses it.
_QUORUM = 2


@dataclass(frozen=True)
class Scene:
    """The first `full` of the validators have a ledger, and the rest are transports."""

    nodes: int
    full: int
    lanes: int
    slot_ms: int
    limit: int
    # Draws a block's length, up to the limit that it is given.
    size: Callable[[int], int]
    followers: int = 0
    schedule: str = "clock"
    link_mbit: int = 0
    memory_bytes: int = 100_000_000
    # The nodes that read StreamBlocks. One process could not hash every block of every node.
    streamers: tuple[int, ...] = (1, 4)
    # The seconds after which a block is final, and those between a client's cuts.
    finality: float = 1.5
    cut_every: float = 0.3


class Stage(Cluster):
    """After the validators and the followers comes `extra`, a host that only a fault starts."""

    node_kind = Client

    def __init__(self, scene, **options):
        if not os.environ.get("AUDIT_NAMESPACE"):
            pytest.skip("needs a network namespace of its own: use `just trials`")
        self.scene = scene
        super().__init__(
            [1000] * scene.nodes + [None] * (scene.followers + 1), slot_ms=scene.slot_ms,
            limit=scene.limit, link_mbit=scene.link_mbit, schedule=scene.schedule,
            lanes=scene.lanes, **options,
        )  # fmt: skip
        self.validators, self.extra = self.nodes[: scene.nodes], self.nodes[-1]
        self.followers = self.nodes[scene.nodes : -1]
        for node in self.nodes:
            self.mount_tmpfs(node.data.parent, "16g")
        for node in self.validators[scene.full :]:
            node.drop_ledger(scene.memory_bytes)
        for node in self.followers:
            node.name_upstreams([1, 2])
        for node in self.validators[1:3] if self.followers else ():
            node.allow_followers(anyone_up_to=scene.followers + 1)
        self.cut = [""] * scene.lanes
        self.reserved = set()
        # On a busy machine this process can fall behind the events. It then publishes nothing, since
        # all that it built on the old tips would be forks.
        self.client_lags_until = 0
        self._parents, self._holders = {}, defaultdict(set)
        self._backed, self._seen = [set() for _ in self.cut], 0
        self._stopping, self._pool, self._tasks = threading.Event(), ThreadPoolExecutor(256), []

    @contextmanager
    def under_load(self, request):
        """Runs the ledger while the trial does its harm, and then judges the record."""
        try:
            try:
                each(self.nodes[:-1], lambda node: node.start("empty"))
                self._leaders = [self._leaders_of(lane) for lane in range(self.scene.lanes)]
                for node in self.nodes:
                    self._begin(self._tend, node)
                self._begin(self._lead)
                self.wait_for_progress()
                yield self
            finally:
                self.record.note("halt", slot=self.slot())
                self._stopping.set()
                for task in self._tasks:
                    task.result()
            self._question()
        except Exception as failure:
            # A trial that gave up waiting may have done so because a promise was broken.
            failure.add_note("\n".join(rules.violations(self._account(), rules.SAFETY)[:20]))
            raise
        finally:
            for node in self.running():
                status = node.call("GetStatus")
                node.note("counters", counters=status and dict(status.counters))
            self.stop()
            self.remove(REPOSITORY / "target/audit" / request.node.name)
        self._judge(request)

    def _account(self):
        transports = {node.index for node in self.nodes if node.is_transport}
        return rules.Account(self.record[:], self.scene, transports)

    def _judge(self, request):
        account = self._account()
        figures = list(rules.figures(account))
        request.node.user_properties += [("figure", str(figure)) for figure in figures]
        request.node.user_properties += [("entries", len(self.record))]
        wrong = rules.violations(account, rules.SAFETY + rules.LIVENESS + rules.FINAL_READS)
        wrong += [str(figure) for figure in figures if not figure.kept]
        if wrong:
            pytest.fail("\n".join([f"{len(wrong)} violations", *wrong[:20]]), pytrace=False)

    def _begin(self, task, *arguments):
        self._tasks.append(self._pool.submit(task, *arguments))

    def ledgers(self):
        return [node for node in self.running() if not node.is_transport]

    # Consensus

    def _leaders_of(self, lane):
        count = self.scene.nodes
        if self.rules.follows_consensus:
            return [(slot + lane) % count for slot in range(10_000)]
        keys = [self.key(index) for index in range(count)]
        reply = self.nodes[0].call("GetLeaders", first_slot=0, count=10_000, lane=lane)
        return list(map(keys.index, reply.leaders))

    def leader_of(self, slot, lane):
        return self.validators[self._leaders[lane][slot]]

    def reserve_turn(self, node):
        """Waits for a slot and lane that the node leads, in which the ledger publishes nothing."""
        first, lanes = self.rules.slot_at(time.time() + 0.5) + 1, range(self.scene.lanes)
        places = ((slot, lane) for slot in range(first, 10_000) for lane in lanes)
        slot, lane = next(place for place in places if self.leader_of(*place) is node)
        self.reserved.add((slot, lane))
        sleep_until(self.rules.start_of(slot) - 0.05)
        return slot, lane

    def open(self, node, slot, lane):
        if self.rules.follows_consensus:
            node.call("OpenSlot", slot=slot, lane=lane, leader=self.leader_of(slot, lane).key)

    def _slot_of(self, block):
        return rules.place_of(block) // self.scene.lanes

    def _above_cut(self, block, lane):
        """The block and its ancestors above the cut, or nothing if it does not descend from that."""
        chain = []
        while rules.place_of(block) > rules.place_of(self.cut[lane]):
            chain.append(block)
            block = self._parents[block]
        return chain if block == self.cut[lane] else []

    def _decide(self):
        """Moves the cut, and gives each lane's best chain from its tip back to the cut."""
        fresh = self.record[self._seen :]
        self._seen += len(fresh)
        for entry in fresh:
            if entry.kind == "complete":
                self._parents[entry.block] = entry.parent
            elif entry.kind == "connected" and self.nodes[entry.node].is_member:
                self._holders[entry.block].add(entry.node)
                if len(self._holders[entry.block]) == _QUORUM:
                    self._backed[entry.lane].add(entry.block)
        last, chains = self.rules.slot_at(time.time() - self.scene.finality), []
        for lane, backed in enumerate(self._backed):
            backed -= {block for block in backed if not self._above_cut(block, lane)}
            chain = self._above_cut(max(backed, key=rules.place_of, default=""), lane)
            young = sum(self._slot_of(block) > last for block in chain)
            chains.append([*chain, self.cut[lane]][: young + 1])
        self.cut = self.record.note("decided", tips=[chain[-1] for chain in chains]).tips
        return chains

    def _lead(self):
        slot = -1
        while not self._stopping.is_set():
            slot = max(slot + 1, self.slot())
            sleep_until(self.rules.start_of(slot) - 0.02)
            if time.time() < self.client_lags_until:
                self.record.note("skipped", slot=slot)
                continue
            for lane, chain in enumerate(self._decide()):
                # One block in ten is a rival of the tip.
                parent = chain[:2][-1] if random.random() < 0.1 else chain[0]
                leader = (slot, lane) not in self.reserved and self.leader_of(slot, lane).key
                for node in (node for node in self.nodes if node.is_up and node.has_engine):
                    # Every host of the leader is asked, so only the nodes keep it from signing twice.
                    if node.key == leader:
                        self._begin(self._propose, node, slot, lane, parent)
                    elif self.rules.follows_consensus:
                        self._begin(self.open, node, slot, lane)

    def _propose(self, node, slot, lane, parent):
        self.open(node, slot, lane)
        node.publish(slot, lane, parent, self.scene.size(self.scene.limit))

    def _tend(self, node):
        """Votes, names the cut, and reads what is final, as a client would."""
        while not self._stopping.wait(self.scene.cut_every):
            if node.is_up and node.is_member:
                node.vote(random.choice([None, random.choice(self.validators).key]))
            if node.is_up and not node.is_transport:
                lane = random.randrange(self.scene.lanes)
                tip = node.set_cut(self.cut).tips[lane]
                node.status()
                if tip and random.random() < 1_000_000 / self.scene.limit:
                    node.read(tip)
                    node.read_range(lane, max(0, self._slot_of(tip) - 2), self._slot_of(tip))

    def wait_for_progress(self):
        """Waits until every ledger has rooted, in each lane, a block that is not yet published."""
        now = self.slot()
        for node in self.ledgers():
            wait_for(
                lambda node=node: min(map(self._slot_of, node.status().roots or [""])) > now,
                f"node {node.index} to root a new block in every lane",
            )

    def has_filled_in(self, node):
        return not any(self._parents.get(start) for start in node.status().starts)

    def _question(self):
        """Waits until no node owes anything, or patience ends, and then reads every chain."""
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            each(self.ledgers(), lambda node: node.set_cut(self.cut))
            each(self.running(), Client.status)
            if not rules.violations(self._account(), rules.LIVENESS):
                break
            time.sleep(0.5)

        def read_all(node):
            for lane, tip in enumerate(self.cut):
                node.read(tip) if node.is_transport else node.read_range(lane, 0)

        each(self.running(), read_all)
