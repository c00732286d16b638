"""A small engine in the manner of Tendermint, written by following docs/consensus-slots.md."""

import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from contextlib import suppress

from checker.record import slot_of
from harness import wait_for

# A node that has this many calls open, as a paused one soon does, is given no more.
_MOST_CALLS = 24


def slot_for(height, round):
    return height << 16 | round


class Engine:
    """While entered, it runs heights and rounds, and makes every validator's calls.

    Only votes pass outside the nodes. A node votes for a proposal once AwaitBlock has returned it
    with the right parent and signer. With `quorum` votes the block is mostly committed. Now and
    then it is only locked, so that the next round proposes its id again, or it is dropped.
    """

    def __init__(self, cluster, block_bytes, quorum, proposers=None, height=1):
        self._cluster, self._block_bytes, self._quorum = cluster, block_bytes, quorum
        self._proposers = list(proposers or range(len(cluster.keys)))
        self._random, self._locked = random.Random(1), None
        self._calls, self._open = ThreadPoolExecutor(_MOST_CALLS * len(cluster.nodes)), []
        self._turn, self._running = threading.Lock(), True
        self.height, self.round = height, 0
        # The nodes whose engines run. While `commits` is false, every proposal is dropped.
        self.attached, self.commits = set(cluster.running()), True
        self.led = {node: [] for node in cluster.nodes}

    def __enter__(self):
        for node in self.attached:
            assert node.allow_signing_from(0).code == "OK"
        self._thread = threading.Thread(target=self._run)
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._running = False
        self._thread.join()
        self._calls.shutdown()

    @property
    def slot(self):
        """The slot of the round that is running, or of the next one during a halt."""
        with self._turn:
            return slot_for(self.height, self.round)

    def halted(self):
        """A context in which no round begins."""
        return self._turn

    def skip_round(self, leader):
        """During a halt, gives the next round to `leader` and passes it. No node opens its slot."""
        slot, self.round = slot_for(self.height, self.round), self.round + 1
        self._cluster.name_leader(slot, leader)
        return slot

    def wait_for_progress(self, heights=5):
        for goal in range(self.height + 1, self.height + heights + 1):
            wait_for(lambda: self.height >= goal, "a height to be committed")

    def wait_until_led_by(self, node):
        """Waits until the node has published another block."""
        before = len(self.led[node])
        wait_for(lambda: len(self.led[node]) > before, f"node {node.index} to lead")

    def _run(self):
        while self._running:
            with self._turn:
                self._play_round()
            time.sleep(0.02)

    def _submit(self, nodes, action):
        self._open = [(node, call) for node, call in self._open if not call.done()]
        busy = Counter(node for node, _ in self._open)
        nodes = [node for node in nodes if node.process and busy[node] < _MOST_CALLS]
        calls = [self._calls.submit(action, node) for node in nodes]
        self._open += zip(nodes, calls)
        return calls

    def _proposer(self):
        return self._proposers[(self.height + self.round) % len(self._proposers)]

    def _play_round(self):
        slot, timeout = slot_for(self.height, self.round), min(1 + self.round / 4, 5)
        leader = self._proposer()
        self._cluster.name_leader(slot, leader)
        nodes, parent = self.attached.copy(), self._cluster.root
        proposer = [node for node in nodes if node.index == leader and not self._locked]
        self._submit(nodes - set(proposer), lambda node: self._enter(node, slot))
        proposing = self._submit(proposer, lambda node: self._propose(node, slot, parent))
        done = wait(proposing, timeout).done
        proposal = self._locked or next((call.result() for call in done), None)
        backed = proposal and self._poll(nodes, proposal, parent, timeout)
        draw = self._random.random()
        if backed and self.commits and draw > 0.3:
            self._commit(nodes, proposal)
        else:
            self._locked = self._locked or (proposal if backed and draw < 0.15 else None)
            self._locked, self.round = self._locked if self.commits else None, self.round + 1

    def _enter(self, node, slot):
        # Some nodes enter a round only after its shreds have come, and some after the next round.
        time.sleep(random.Random(slot + node.index).choice([0] * 6 + [0.03, 0.3]))
        node.open_slot(slot)

    def _propose(self, node, slot, parent):
        node.open_slot(slot)
        length = random.Random(slot).choice([0, 1000] + [self._block_bytes] * 8)
        block = node.publish(slot, parent, [[slot, length]]).block
        self.led[node] += [slot] if block else []
        return block

    def _poll(self, nodes, proposal, parent, timeout):
        signer = self._cluster.key(self._cluster.leader(slot_of(proposal))).hex()

        def vote(node):
            answer = node.await_block(proposal, timeout)
            return answer.code == "OK" and (answer.parent, answer.signer) == (parent, signer)

        votes = 0
        with suppress(TimeoutError):
            for call in as_completed(self._submit(nodes, vote), timeout):
                if (votes := votes + call.result()) >= self._quorum:
                    return True
        return False

    def _commit(self, nodes, block):
        def finalize(node):
            node.set_root(block)
            # The node may have been killed since, which `status` takes for a failure.
            with suppress(AssertionError):
                node.status()

        self._cluster.root, self._locked = block, None
        self.height, self.round = self.height + 1, 0
        self._submit(nodes, finalize)
