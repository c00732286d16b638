"""Epochs that end, that hostile validators write their own entries in, and that never stop coming."""

import itertools
import re
import shutil
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from harness import sleep_until, wait_for
from harness.api import pb
from harness.cluster import each
from harness.layout import bytes_in, stored_epochs
from harness.steps import open_slot, publish
from spec import wire


@pytest.mark.parametrize("schedule", ["clock", "consensus"])
def test_nothing_is_taken_or_led_after_the_last_slot_until_the_next_epoch(make_cluster, schedule):
    """The ended epoch has the audit's validator and node 0 lead in turn. The next has only node 1."""
    options = dict(rogue=True, schedule=schedule, leaders=[2, 0], last_slot=1, coding="32:32")
    cluster = make_cluster([1000] * 3, **options)
    rogue, (former, heir), on_the_clock = cluster.rogue, cluster.nodes, schedule == "clock"
    each(cluster.nodes, lambda node: (node.start("empty"), node.allow_signing_from(0)))
    slot = max(2, cluster.next_slot(rogue, after=1)) if on_the_clock else 2
    epoch = cluster.epoch(2, [1000] * 3, leaders=[1])

    version = rogue.sign(slot, None, [[0, 9]], usurped=True)
    rogue.serve(version)
    if on_the_clock:
        sleep_until(cluster.rules.start_of(slot))
    for node in cluster.nodes:
        if not on_the_clock:
            assert node.open_slot(slot, rogue.index).code == "FAILED_PRECONDITION"
            assert node.open_slot(slot + 1, former.index).code == "FAILED_PRECONDITION"
        rogue.send(node.index, version.sets[0], wire.LATER_WAVE)
        rogue.wait_until_read(node)
        assert node.leaders(slot, 1) == []
    assert former.publish(slot + 1, None, [[1, 9]]).code in ("FAILED_PRECONDITION", "UNAVAILABLE")
    for node in cluster.nodes if on_the_clock else ():
        wait_for(lambda: node.status().not_ready == pb.NOT_READY_NO_EPOCH, "its reason")

    assert {node.add_epoch(epoch, settled=True).code for node in cluster.nodes} == {"OK"}
    if on_the_clock:
        cluster.finalize(cluster.publish(heir, None, [[2, 9]]))
    else:
        open_slot(cluster, slot, heir.index)
        cluster.finalize(publish(cluster, slot + 1, heir))
    assert not any(version.block in node.blocks("complete") for node in cluster.nodes)


def test_no_validators_own_entry_has_an_epoch_refused_or_harms_another(make_cluster):
    stakes = [1000, 100_000, 100_000]
    cluster = make_cluster(stakes, schedule="consensus", coding="32:32", last_slot=0).start()
    each(cluster.nodes, lambda node: node.allow_signing_from(0))
    nowhere, victim = cluster.address(50), cluster.key(0)
    no_point, small_order = (2).to_bytes(32, "little"), (1).to_bytes(32, "little")
    entries = [
        dict(address=cluster.address(0)),
        dict(transport_key=victim),
        dict(transport_key=victim, address=cluster.address(0)),
        dict(transport_key=victim[:8] + bytes(24)),
        dict(key=victim[:8] + bytes(24)),
        dict(key=victim),
        *(dict(key=key) for key in (no_point, small_order, bytes(32), b"\xff" * 32)),
        *(dict(transport_key=key) for key in (no_point, small_order, bytes(32))),
        *(dict(address=at) for at in ("0.0.0.0:0", "127.0.0.1:0", "255.255.255.255:1", "[::]:1")),
        *(dict(address=at) for at in ("224.0.0.1:9", "[ff02::1]:9", "[::ffff:127.0.0.1]:9")),
        *(dict(link_mbit=link) for link in (1, 2**32 - 1)),
    ]
    slots = itertools.count(1)

    def everyone_leads():
        for node in cluster.nodes:
            cluster.finalize(publish(cluster, next(slots), node))

    # With stakes of 1 they rank below their victim, and with 1001 above it.
    for stake in 1, 1001:
        first = next(slots)
        epoch = cluster.epoch(first, stakes, leaders=[], last=first + 6)
        for entry in entries:
            usual = dict(key=bytes(SigningKey.generate().verify_key), stake=stake, address=nowhere)
            epoch.validators.append(pb.Validator(**usual | entry))
        assert {node.add_epoch(epoch, settled=True).code for node in cluster.nodes} == {"OK"}
        everyone_leads()
        cluster.nodes[0].restart_alone()
        everyone_leads()
    assert [node.status().stake for node in cluster.nodes] == stakes


@pytest.mark.parametrize("what", ["memory", "folder"])
@pytest.mark.parametrize(
    "when", ["settled", pytest.param("at_once", marks=pytest.mark.xfail(reason="bug 758", strict=False))]
)
def test_an_epoch_at_every_height_grows_neither_memory_nor_the_folder(make_cluster, what, when):
    """Each epoch has 500 more members without stake. The newcomer is given only the last."""
    cluster = make_cluster([1000] * 3, schedule="consensus", coding="32:32", last_slot=0)
    leader, peer, newcomer = cluster.nodes
    cluster.start([leader, peer])
    leader.allow_signing_from(0)
    keys = [bytes(SigningKey.generate().verify_key) for _ in range(500)]
    crowd = [pb.Validator(key=key, address=cluster.address(50)) for key in keys]

    def wait_until_forgotten():
        wait_for(lambda: len(stored_epochs(peer.data)) <= 65, "epochs to be removed")

    def advance(heights):
        for slot in heights:
            epoch = cluster.epoch(slot, [1000 + slot, 1000, 1000], leaders=[], last=slot)
            epoch.validators.extend(crowd)
            each([leader, peer], lambda node: node.add_epoch(epoch, settled=True))
            if slot % 20 == 0:
                cluster.finalize(publish(cluster, slot, leader, size=9))
            # The epoch of a slot that is still live is kept (D9), so a faster machine would hold more.
            if slot % 40 == 0:
                wait_until_forgotten()
        wait_until_forgotten()
        return epoch

    def used():
        status = Path(f"/proc/{peer.process.pid}/status").read_text()
        memory = 1024 * int(re.search(r"RssAnon:\s*(\d+)", status)[1])
        return memory if what == "memory" else bytes_in(peer.data.rglob("*"))

    first = 201 if (what, when) == ("memory", "settled") else 101
    advance(range(1, first))
    before = used()
    epoch = advance(range(first, first + 300))
    # The keys, stakes and addresses of 300 epochs alone take 7 MB.
    limit = before + (7e6 if what == "memory" else 1e6)
    assert when == "settled" or used() < limit
    wait_for(lambda: used() < limit, f"its {what} to fall from {used()} bytes to under {limit}")

    newcomer.start("empty")
    assert newcomer.add_epoch(epoch, settled=True).code == "OK"
    assert newcomer.start_from(cluster.root).code == newcomer.fill_from(0).code == "OK"


def test_a_start_on_a_copy_whose_checkpoint_is_older_than_its_blocks_voids_nothing(make_cluster):
    """Bug 112. Node 0 is copied while it runs: its segments after two epochs are added, and the rest before."""
    cluster = make_cluster([1000] * 4, leaders=[1], last_slot=17).start()
    node, copy = cluster.nodes[0], cluster.folder / "copy"

    def lead_an_epoch(leader, parent):
        first = 8 + 10 * leader
        epoch = cluster.epoch(first, [1000] * 4, [leader], first + 9 if leader < 3 else 2**50)
        assert {it.add_epoch(epoch, settled=True).code for it in cluster.nodes} == {"OK"}
        sleep_until(cluster.rules.start_of(epoch.first_slot + 1))
        block = cluster.publish(cluster.nodes[leader], parent, [[leader, 9]])
        cluster.wait_complete(block)
        return epoch, block

    _, first = lead_an_epoch(1, None)
    shutil.copytree(node.data, copy, ignore=shutil.ignore_patterns("segments"))
    earlier, second = lead_an_epoch(2, first)
    later, third = lead_an_epoch(3, second)
    shutil.copytree(node.data / "segments", copy / "segments")
    cluster.finalize(third)

    node.kill()
    shutil.rmtree(node.data)
    shutil.move(copy, node.data)
    node.cut()
    node.start("backup")
    for epoch in earlier, later:
        assert node.add_epoch(epoch, settled=True).code == "OK"
    wait_for(lambda: third in node.blocks("connected"), "its own disk to give the blocks back")
    assert node.blocks("voided") == set()
    node.heal()
