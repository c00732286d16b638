"""What is done to a cluster under load. Each fault ends with its node running again."""

import random
import shutil
import signal
import time
from contextlib import contextmanager

from harness import wait_for
from harness.cluster import each


@contextmanager
def fault(stage, name, node=None):
    """A context in which blocks may be late at the node, or at all. They must flow again after it."""
    began = time.time()
    yield
    stage.record.note("fault", name=name, began=began, node=node and node.index)
    stage.wait_for_progress()


def lose_packets(stage):
    """This much loss is within the promise, so it excuses nothing."""
    stage.network.lose(15)
    time.sleep(4)
    stage.network.lose(0)


def restart_alone(stage, node):
    """Starts a stopped node with no peers, and asks for what it had: only its disk can answer."""
    claimed, signed = list(node.claimed), node.last_signed
    node.cut()
    node.start()
    for block in claimed[-max(4, 20_000_000 // stage.scene.limit) :]:
        node.read(block)
    if signed:
        slot, lane, parent = signed
        stage.open(node, slot, lane)
        assert node.publish(slot, lane, parent, 77).code != "OK", "a slot was signed again"
    node.heal()


def kill(stage, node, how=signal.SIGKILL):
    with fault(stage, "kill", node):
        node.kill(how)
        time.sleep(1)
        restart_alone(stage, node)


def kill_all(stage):
    with fault(stage, "kill all"):
        nodes = stage.running()
        each(nodes, lambda node: node.kill())
        each(nodes, lambda node: restart_alone(stage, node))


def pause(stage, node):
    with fault(stage, "pause", node):
        node.pause()
        time.sleep(2)
        node.resume()


def cut_off(stage, node):
    with fault(stage, "cut off", node):
        node.cut()
        time.sleep(2.5)
        node.heal()


def old_disk(stage, node):
    with fault(stage, "old disk", node):
        node.kill()
        copy = shutil.copytree(node.data, node.data.with_name("copy"))
        node.start()
        time.sleep(2)
        node.kill()
        shutil.rmtree(node.data)
        copy.rename(node.data)
        node.start("old")


def empty_disk(stage, node, joins_late=False):
    with fault(stage, "empty disk", node):
        node.kill()
        shutil.rmtree(node.data)
        node.start("empty", stage.cut if joins_late else None)
    wait_for(lambda: stage.has_filled_in(node), f"node {node.index} to fill in")


def kill_leader_midway(stage, node):
    def publish():
        node.publish(slot, lane, stage.cut[lane], stage.scene.limit, lambda: time.sleep(1))

    def kill_soon():
        time.sleep(0.2)
        node.kill()

    slot, lane = stage.reserve_turn(node)
    with fault(stage, "kill midway", node):
        stage.open(node, slot, lane)
        each([publish, kill_soon], lambda step: step())
        node.start()


def equivocate(stage, node):
    """A second process with the node's key signs another block, across a partition.

    The node must have an odd number, since the even ones go with the second process.
    """
    twin = stage.extra
    twin.key, twin.has_engine = node.key, False
    shutil.copy(node.folder / "node.key", twin.folder / "node.key")
    twin.drop_ledger(stage.scene.memory_bytes)

    def sign(host):
        stage.open(host, slot, lane)
        host.publish(
            slot, lane, stage.cut[lane], random.randint(8, min(stage.scene.limit, 300_000))
        )

    twin.cut()
    twin.start("empty")
    slot, lane = stage.reserve_turn(node)
    with fault(stage, "equivocation"):
        stage.record.note("twinned", slot=slot, lane=lane)
        stage.network.partition([twin.index, *range(0, stage.scene.nodes, 2)])
        twin.heal()
        each([node, twin], sign)
        time.sleep(0.5)
        twin.kill()
        stage.network.partition([])
