"""A stand-in for consensus, which uses nothing but the nodes' events and calls."""

import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checker.record import slot_of
from harness import sleep_until, wait_for


class Ledger:
    """While entered, it has every leader publish, and moves every node's root.

    A leader builds on the latest block that `quorum` nodes have connected, or now and then on an
    earlier one, to make a fork. The root follows that block at a distance of `lag` slots.
    Only the nodes in `voters` count, if it is given.
    """

    def __init__(
        self, cluster, block_bytes, quorum, lag=5, fork_chance=0.0, varied=True, voters=None
    ):
        self._voters = voters or range(len(cluster.nodes))
        self._cluster, self._quorum, self._lag = cluster, quorum, lag
        self._block_bytes, self._varied, self._fork_chance = block_bytes, varied, fork_chance
        self._random = random.Random(1)
        self._parents, self._votes, self._seen = {}, {}, 0
        self._running = True
        self._calls = ThreadPoolExecutor(64)
        self._rooting = {}
        self.slots = []

    def __enter__(self):
        self._thread = threading.Thread(target=self._run)
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._running = False
        self._thread.join()
        self._calls.shutdown()
        self._cluster.root = self._best()

    def wait_for_progress(self, blocks=3):
        """Waits until the root has moved over so many blocks that are not yet published."""
        now = self._cluster.slot()

        def passed():
            return sum(slot_of(block) > now for block in self._chain(self._cluster.root)) >= blocks

        wait_for(passed, "the ledger to grow")

    def wait_for_length(self, blocks: int) -> None:
        """Waits until the rooted chain is so long, however many blocks the leaders refuse (O4)."""
        for goal in range(1, blocks + 1):
            wait_for(lambda: len(list(self._chain(self._cluster.root))) >= goal, "another root")

    def _chain(self, block):
        while block is not None:
            yield block
            block = self._parents.get(block)

    def _best(self):
        fresh = self._cluster.record[self._seen :]
        self._seen += len(fresh)
        for entry in fresh:
            if entry.kind == "complete":
                self._parents[entry.block] = entry.parent
            elif entry.kind == "connected" and entry.node in self._voters:
                self._votes.setdefault(entry.block, set()).add(entry.node)
        root = self._cluster.root
        backed = Counter({b: slot_of(b) for b, v in self._votes.items() if len(v) >= self._quorum})
        live = (b for b, _ in backed.most_common() if root is None or root in self._chain(b))
        return next(live, root)

    def _recipe(self, slot):
        full, whole_set = self._block_bytes, self._cluster.rules.set_bytes
        odd = 0, 1, whole_set, whole_set + 1, self._random.randrange(full)
        return [[slot, self._random.choice(odd + (full,) * 10) if self._varied else full]]

    def _run(self):
        cluster = self._cluster
        slot = max(cluster.rules.stride - 1, cluster.slot() + 2 * cluster.rules.stride)
        while self._running:
            sleep_until(cluster.rules.start_of(slot) - 0.05)
            chain = [b for b in self._chain(self._best()) if slot_of(b) < slot]
            old = [block for block in chain if slot_of(block) <= slot - self._lag]
            cluster.root = max([cluster.root, *old[:1]], key=slot_of)
            chain = [block for block in chain if slot_of(block) >= slot_of(cluster.root)] or [None]
            forks = self._random.random() < self._fork_chance
            parent = self._random.choice(chain) if forks else chain[0]
            if (leader := cluster.leader(slot)) < len(cluster.nodes):
                self.slots.append(slot)
                self._calls.submit(cluster.nodes[leader].publish, slot, parent, self._recipe(slot))
            for node in cluster.running() if cluster.root else ():
                if node not in self._rooting or self._rooting[node].done():
                    self._rooting[node] = self._calls.submit(node.set_root, cluster.root)
            slot += cluster.rules.stride
