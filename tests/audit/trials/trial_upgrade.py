"""Data folders that a release with wire format 6 has written go on under this one.

KESTREL_BEFORE is the program of that release.
"""

import os
import signal
import socket

import pytest
from nacl import bindings

import harness.node
from checker.record import slot_of
from harness import KESTREL, wait_for
from harness.cluster import Cluster, each
from harness.node import Node
from spec import wire

BEFORE = os.environ.get("KESTREL_BEFORE")


def in_format_6(link, shred):
    """The datagram that pushes a whole shred."""
    ending = bytes([6, wire.PUSH])
    tag = bindings.crypto_shorthash_siphash24(link.own[:8] + shred.digest + ending, link.pair_key)
    return ending + link.own[:8] + tag + bytes(shred)


def grow(cluster, nodes):
    """Has each of the nodes lead a block, which all that run complete and root."""
    for node in nodes:
        block = cluster.publish(node, cluster.root, [[len(cluster.record), 300_000]])
        cluster.wait_complete(block)
        cluster.finalize(block)


@pytest.mark.skipif(not BEFORE, reason="KESTREL_BEFORE names no program")
@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL])
def test_blocks_ids_and_proofs_outlast_the_change_of_wire_format(make_cluster, monkeypatch, stop):
    monkeypatch.setattr(harness.node, "KESTREL", BEFORE)
    # That release does not know the harness's settings, so the nodes get them with the new program.
    settings = Cluster.SETTINGS
    monkeypatch.setattr(Cluster, "SETTINGS", "")
    cluster = make_cluster([1000] * 5, rogue=True, leaders=range(5))
    # The dishonest validator reads only the present format, so it stays down.
    nodes, cheat, cluster.rogue = list(cluster.nodes), cluster.rogue, None
    cheat.stop()
    cluster.start(nodes)
    grow(cluster, nodes[:1])
    laggard = nodes.pop()
    laggard.kill(stop)
    grow(cluster, nodes)

    slot, link = cluster.next_slot(cheat), cheat.links[0]
    versions = [cheat.sign(slot, cluster.root, [[name, 2000]]).sets[0] for name in "ab"]

    def is_proved():
        with socket.socket(type=socket.SOCK_DGRAM) as outlet:
            for shreds in versions:
                outlet.sendto(in_format_6(link, shreds[0]), ("127.0.0.1", cluster.base_port))
        return all(node.proofs() for node in nodes)

    wait_for(is_proved, "a proof on each running node")
    grow(cluster, nodes[:1])
    chain, proofs = cluster.chain(), [node.proofs() for node in nodes]
    hashes = [nodes[0].read(block).hash for block in chain]
    each(nodes, lambda node: node.kill(stop))

    monkeypatch.setattr(harness.node, "KESTREL", KESTREL)
    each(cluster.nodes, lambda node: node.configure(before=settings))
    each(nodes, Node.start)
    assert [node.proofs() for node in nodes] == proofs
    laggard.start()
    cluster.finalize(cluster.root)
    each(cluster.running(), Node.wait_ready)
    grow(cluster, [laggard, *nodes])
    assert cluster.chain()[: len(chain)] == chain
    wait_for(lambda: slot in dict(laggard.proofs()), "the old proof to cross the new wire")
    for node in laggard, *nodes:
        read = [node.read(slot=slot_of(block)) for block in chain]
        assert [(it.block, it.hash) for it in read] == list(zip(chain, hashes, strict=True))
