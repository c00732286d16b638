"""Clients for a ledger whose validator set changes in every slot, or at every height."""

import threading
from contextlib import suppress

from harness.engine import Engine, slot_for


class Epochs:
    """The settled epochs, and for each node a client that hands them over and watches the status.

    On a new or restored disk the client replays them all from genesis. On a kept one it repeats
    none that was confirmed, so an epoch that a restart loses stays lost.
    """

    def __init__(self, cluster, stakes_of):
        self._cluster, self._stakes_of, self._settled = cluster, stakes_of, []
        # Once a test on the clock clears `keep_changing`, the next epoch outlasts the test.
        self._confirmed, self.keep_changing = {}, True
        self._turns = {node: threading.Lock() for node in cluster.nodes}
        self._stopped = threading.Event()
        self._threads = [threading.Thread(target=self._attend, args=[n]) for n in cluster.nodes]
        if not cluster.rules.follows_consensus:
            self._settle_coming_slots()
            self._threads.append(threading.Thread(target=self._follow_the_clock))
        cluster.companions.append(self)
        for thread in self._threads:
            thread.start()

    def stop(self):
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def __len__(self):
        return len(self._settled)

    def staked(self, number):
        """The validators of an epoch. That of the validator file has the number 0."""
        return [index for index, stake in enumerate(self._stakes_of(number)) if stake]

    def settle_next(self, first, last, leaders=()):
        stakes = self._stakes_of(len(self) + 1)
        self._settled.append(self._cluster.epoch(first, stakes, leaders, last))

    def hand_over(self, node):
        """Gives the node those that its disk has not confirmed, until a call fails."""
        with self._turns[node]:
            disk = node.disk
            for epoch in self._settled[self._confirmed.setdefault((node, disk), 0) :]:
                if node.disk != disk or not node.is_up:
                    return
                if node.add_epoch(epoch, settled=True).code != "OK":
                    return
                self._confirmed[node, disk] += 1

    def _settle_coming_slots(self):
        while (slot := len(self) + 1) <= self._cluster.slot() + 2000 / self._cluster.rules.slot_ms:
            staked = self.staked(slot)
            self.settle_next(slot, slot, [staked[slot % len(staked)]])

    def _follow_the_clock(self):
        while self.keep_changing and not self._stopped.wait(0.1):
            self._settle_coming_slots()
        self.settle_next(len(self) + 1, 2**50, self.staked(len(self) + 1))

    def _attend(self, node):
        while not self._stopped.wait(0.2):
            self.hand_over(node)
            # The node may be killed at any moment, which `status` takes for a failure.
            with suppress(AssertionError):
                if node.is_up:
                    node.status()
                if node.is_up and not self._cluster.rules.follows_consensus:
                    node.leaders(max(0, self._cluster.slot() - 10), 30)


class ChangingEngine(Engine):
    """It gives each height an epoch, at the last moment. Only the nodes in `voters` vote.

    The nodes in `passive` open no slot and await no proposal. They are only told what is final.
    """

    def __init__(self, cluster, block_bytes, quorum, epochs, voters, passive):
        super().__init__(cluster, block_bytes, quorum)
        self._epochs = epochs
        self._voters = {cluster.nodes[index] for index in voters}
        self._passive = {cluster.nodes[index] for index in passive}

    def _proposer(self):
        for height in range(len(self._epochs) + 1, self.height + 1):
            self._epochs.settle_next(slot_for(height, 0), slot_for(height + 1, 0) - 1)
        staked = self._epochs.staked(self.height)
        return staked[(self.height + self.round) % len(staked)]

    def _enter(self, node, slot):
        if node not in self._passive:
            self._epochs.hand_over(node)
            super()._enter(node, slot)

    def _propose(self, node, slot, parent):
        self._epochs.hand_over(node)
        return super()._propose(node, slot, parent)

    def _poll(self, nodes, proposal, parent, timeout):
        watchers = nodes - self._voters - self._passive
        self._submit(watchers, lambda node: node.await_block(proposal, timeout))
        return super()._poll(nodes & self._voters, proposal, parent, timeout)
