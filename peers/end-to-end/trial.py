"""One trial: the processes of one contestant go through the phases of one scenario."""

import math
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from network import Child, Network
from plan import CONTESTANTS, SCENARIOS, Phase

MS = 1_000_000
SLOT = 400 * MS
# A block is handed over this far into its slot, and its leader is told this long before the slot.
HAND_OVER, NOTICE = 5 * MS, 60 * MS
# A phase waits this many slots for its blocks. Fillers keep the chain going meanwhile.
GRACE_SLOTS, FILLER_BYTES = 8, 1000
# Commonware has taken 39 s to connect every pair at 15% loss.
CONNECT_SECONDS = 45

# A slot, and a node that is owed its block.
Pair = tuple[int, int]


@dataclass(frozen=True)
class Stamp:
    """When a block was handed over or received, and its hash there."""

    unix_ns: int
    digest: str


@dataclass(frozen=True)
class Run:
    """What one phase of a trial measured. Times of the CPU are for one block at one node."""

    scenario: str
    contestant: str
    size: int
    measured: bool
    all_ready: bool
    # None stands for a block that had not come when the trial ended.
    waits_ms: list[float | None]
    wire_ratio: float
    cpu_ms: float
    core_wait_ms: float
    switch_late_share: float
    downlink_drops: int
    socket_drops: int

    def percentile(self, percent: int) -> float:
        waits = sorted(math.inf if wait is None else wait for wait in self.waits_ms)
        return waits[math.ceil(percent * len(waits) / 100) - 1]


def process_counters(pid: int) -> Counter[str]:
    """A node's counters, without the threads that make and hash the blocks."""
    cpu_clock = (~pid << 3) | 2  # What clock_getcpuclockid(3) gives on Linux.
    counters = Counter(cpu_ns=time.clock_gettime_ns(cpu_clock))
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
            if (task / "comm").read_text() == "harness\n":
                counters["cpu_ns"] -= ran
            else:
                counters["core_wait_ns"] += waited
    _, names, values = Path(f"/proc/{pid}/net/snmp").read_text().split("\nUdp:")
    counters["socket_drops"] = int(values.split()[names.split().index("RcvbufErrors")])
    return counters


class Trial:
    """Its slots begin at `offset`, a share of a slot, so that trials side by side send at different moments."""

    def __init__(self, scenario: str, contestant: str, offset: float) -> None:
        self.names = scenario, contestant
        self.scenario, self.contestant = SCENARIOS[scenario], CONTESTANTS[contestant]
        self.genesis = (time.time_ns() // SLOT - 1) * SLOT + int(
            offset * SLOT / MS
        ) * MS
        self.slot = 0
        self.nodes: list[Child] = []
        self.ready: set[int] = set()
        self.sent: dict[int, Stamp] = {}
        self.received: dict[Pair, list[Stamp]] = {}

    def run(self, programs: Path, log: IO[str]) -> list[Run]:
        """Raises an error if a node dies or delivers a wrong block."""
        with ExitStack() as cleanup:
            network = Network(cleanup, self.scenario, programs, log)
            folder = cleanup.enter_context(
                tempfile.TemporaryDirectory(prefix="peers-", dir="/dev/shm")
            )
            for node in range(self.scenario.nodes):
                self.nodes.append(
                    Child(
                        cleanup,
                        network.inside(node) + self.command(programs, folder, node),
                        log,
                    )
                )
                threading.Thread(target=self.listen, args=(node,), daemon=True).start()
            all_ready = self.wait_until_ready()
            phases = list(self.run_phases(network))
            if any(node.process.poll() is not None for node in self.nodes):
                raise RuntimeError("a node has died")
        self.check_hashes()
        return [self.result(*phase, all_ready) for phase in phases]

    def command(self, programs: Path, folder: str, node: int) -> list[str]:
        settings = {
            "ME": node,
            "N": self.scenario.nodes,
            "MBIT": self.scenario.mbit,
            "DIR": folder,
            "GENESIS_MS": self.genesis // MS,
            "SLOT_MS": SLOT // MS,
            **self.contestant.settings,
        }
        variables = [f"PEERS_{name}={value}" for name, value in settings.items()]
        return ["env", *variables, str(programs / f"node-{self.contestant.program}")]

    def listen(self, node: int) -> None:
        for line in self.nodes[node].output:
            match line.split():
                case ["READY"]:
                    self.ready.add(node)
                case ["SENT", slot, at, digest]:
                    self.sent[int(slot)] = Stamp(int(at), digest)
                case ["RECEIVED", slot, at, digest]:
                    pair, stamp = (int(slot), node), Stamp(int(at), digest)
                    self.received[pair] = [*self.received.get(pair, []), stamp]

    def wait_until_ready(self) -> bool:
        deadline = time.monotonic() + CONNECT_SECONDS
        while len(self.ready) < len(self.nodes) and time.monotonic() < deadline:
            time.sleep(0.02)
        return len(self.ready) == len(self.nodes)

    def run_phases(
        self, network: Network
    ) -> Iterator[tuple[Phase, list[Pair], Counter[str]]]:
        for phase in self.scenario.phases:
            before = self.counters(network)
            blocks = max(16, len(self.nodes))
            pairs = [pair for _ in range(blocks) for pair in self.lead(phase.size)]
            for _ in range(GRACE_SLOTS):
                if all(pair in self.received for pair in pairs):
                    break
                self.lead(FILLER_BYTES)
            spent = self.counters(network)
            spent.subtract(before)
            yield phase, pairs, spent

    def lead(self, size: int) -> list[Pair]:
        """Has the next slot's leader send a block, and returns shortly before the slot after."""
        self.slot = max(self.slot, (time.time_ns() - self.genesis) // SLOT) + 1
        leader, start = self.slot % len(self.nodes), self.genesis + self.slot * SLOT
        print(self.slot, size, start + HAND_OVER, file=self.nodes[leader].input)
        time.sleep(max(0, start + SLOT - NOTICE - time.time_ns()) / 1e9)
        return [(self.slot, node) for node in range(len(self.nodes)) if node != leader]

    def counters(self, network: Network) -> Counter[str]:
        counters = Counter(network.counters())
        for node in self.nodes:
            counters.update(process_counters(node.process.pid))
        return counters

    def check_hashes(self) -> None:
        for (slot, node), stamps in list(self.received.items()):
            sent = self.sent.get(slot)
            if sent is None or any(stamp.digest != sent.digest for stamp in stamps):
                raise RuntimeError(
                    f"node {node} delivered a wrong block in slot {slot}"
                )

    def wait_ms(self, pair: Pair) -> float | None:
        if pair not in self.received:
            return None
        return (self.received[pair][0].unix_ns - self.sent[pair[0]].unix_ns) / MS

    def result(
        self, phase: Phase, pairs: list[Pair], spent: Counter[str], all_ready: bool
    ) -> Run:
        node_blocks = len(self.nodes) * len({slot for slot, _ in pairs})
        return Run(
            *self.names,
            size=phase.size,
            measured=phase.measured,
            all_ready=all_ready,
            waits_ms=[self.wait_ms(pair) for pair in pairs],
            wire_ratio=spent["wire_bytes"] / phase.size / len(pairs),
            cpu_ms=spent["cpu_ns"] / MS / node_blocks,
            core_wait_ms=spent["core_wait_ns"] / MS / node_blocks,
            switch_late_share=spent["late_packets"] / max(1, spent["packets"]),
            downlink_drops=spent["downlink_drops"],
            socket_drops=spent["socket_drops"],
        )
