"""The load swells and ebbs, so that nodes take several shards and give them back, and faults fall on both moments."""

import os
import random
import subprocess
import time
from contextlib import contextmanager

import pytest

from harness import sleep_until
from trials import faults
from trials.faults import fault, restart_alone
from trials.scenes import any_size, nearly_full
from trials.stage import Scene, Stage
from trials.trial_store import cut_power, preload

# A node narrows once it has been calm for this long.
CALM = 10
WIDENS, NARROWS = "the load needs several shards", "one shard is enough again"


class Tide:
    is_high = False

    def size(self, limit):
        return nearly_full(limit) if self.is_high else any_size(20_000)


def power_cut(stage, node):
    with fault(stage, "power cut", node):
        node.kill()
        cut_power(node)
        restart_alone(stage, node)


def stutter(stage, node):
    """Many short pauses, each of which may fall between two threads' halves of a change of width."""
    with fault(stage, "stutter", node):
        for _ in range(30):
            node.pause()
            time.sleep(random.uniform(0, 0.1))
            node.resume()
            time.sleep(random.uniform(0, 0.02))


def starve(stage, node):
    """All its threads share one core with a busy loop."""

    def pin(cores):
        command = ["taskset", "-apc", ",".join(map(str, cores)), str(node.process.pid)]
        subprocess.run(command, check=False, capture_output=True)

    cores = os.sched_getaffinity(node.process.pid)
    with fault(stage, "starved", node):
        pin([core := random.choice(sorted(cores))])
        busy = ["timeout", "3", "taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
        subprocess.run(busy, check=False)
        pin(cores)


def police(stage, node):
    """What reaches it beyond 5 MB/s is dropped."""
    rule = f"udp dport {stage.base_port + node.index} limit rate over 5 mbytes/second drop"
    table = f"inet policer{stage.base_port}"
    chain = f"table {table} {{ chain input {{ type filter hook input priority 1; {rule}; }}; }}"
    with fault(stage, "policed", node):
        subprocess.run(["nft", "-f", "-"], input=chain, text=True, check=True)
        time.sleep(3)
        subprocess.run(["nft", "delete", "table", *table.split()], check=True)


def equivocate(stage, _):
    faults.equivocate(stage, stage.validators[5])


HARMS = [power_cut, stutter, starve, police, equivocate, faults.pause, faults.cut_off, faults.kill_leader_midway]  # fmt: skip


@contextmanager
def high(stage, tide):
    """The machine need not carry such a load in time."""
    with fault(stage, "high tide"):
        tide.is_high = True
        yield
        tide.is_high = False


@pytest.mark.parametrize("lanes, schedule", [(1, "clock"), (4, "clock"), (2, "consensus")])
def test_tides(request, lanes, schedule, seed):
    tide = Tide()
    scene = Scene(
        6, 4, lanes, slot_ms=400, limit=8_000_000 // lanes, size=tide.size, schedule=schedule,
        followers=1, link_mbit=10_000,
    )  # fmt: skip
    stage = Stage(scene)
    victims = stage.validators[1:4]
    preload(stage, victims)
    with stage.under_load(request):
        for harm in random.sample(HARMS, len(HARMS)):
            stage.network.lose(random.choice([0, 0, 15]))
            with high(stage, tide):
                time.sleep(random.uniform(0, 0.8))
                harm(stage, random.choice(victims))
                time.sleep(1)
                ebb = time.time()
            sleep_until(ebb + CALM + random.uniform(-0.5, 0.5))
            random.choice([stutter, starve, faults.pause])(stage, random.choice(victims))
        logs = [(node.folder / "log").read_text() for node in stage.nodes[:-1]]
        for text in WIDENS, NARROWS:
            counts = [log.count(text) for log in logs]
            request.node.user_properties.append(("figure", f"{text}: {counts}"))
            assert sum(counts) >= len(HARMS), f"the load made too few changes of width: {counts}"
