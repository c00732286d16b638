"""A subscriber that keeps dropping its stream, and resumes as docs/integration.md says."""

import random
import threading
from contextlib import suppress

from harness.api import attempt, describe, pb


class Resumer:
    """It follows one node through restarts, and starts afresh when the node's disk is replaced."""

    def __init__(self, node):
        self._node, self._random = node, random.Random(node.index)
        self._disk, self._last_root = None, 0
        self._stopped, self.may_resume = threading.Event(), True
        self._thread = threading.Thread(target=self._run)
        self._thread.start()
        node.cluster.companions.append(self)

    def stop(self):
        self._stopped.set()
        self._thread.join()

    def _run(self):
        while not self._stopped.wait(self._random.choice([0, 0, 0.1, 1.5])):
            if self.may_resume and self._node.process and self._node.life:
                # A closed channel raises ValueError.
                with suppress(ValueError):
                    attempt(self._listen)
            else:
                self._stopped.wait(0.05)

    def _listen(self):
        """Reads for a second, or stops after a few events, which may be within the replay."""
        node = self._node
        disk, life, api = node.disk, node.life, node.api
        if disk != self._disk:
            self._disk, self._last_root = disk, 0
        stream = api.Subscribe(pb.SubscribeRequest(from_slot=self._last_root), 1)
        for _, event in zip(range(self._random.choice([3, 10, 30, 10_000])), stream):
            told = describe(event)
            about = dict(told=told["kind"], slot=told["slot"], block=told.get("block"))
            node.note("resumed", life=life, disk=disk, **about)
            if told["kind"] == "rooted":
                self._last_root = told["slot"]
        stream.cancel()
