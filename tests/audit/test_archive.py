"""Old blocks move to an archive that is unmounted, swapped and damaged, while nodes fail."""

import os
import random
import shutil
import subprocess
import time
from contextlib import suppress

import pytest

from checker.record import slot_of
from harness import CORES, KESTREL, PATIENCE, wait_for
from harness.archive import Archive, init_archive
from harness.cluster import each
from harness.engine import Engine
from harness.layout import archived_segments, flip, stored_blocks
from harness.ledger import Ledger
from harness.resumer import Resumer

BLOCK_BYTES = 300_000 if CORES >= 16 else 100_000


def archived_by(node):
    before = node.status().archive.archived_before
    return [block for block in node.cluster.chain() if slot_of(block) < before]


def test_no_only_copy_is_lost_while_a_shared_archive_is_unmounted_again_and_again(make_cluster):
    cluster = make_cluster([1000] * 6, schedule="consensus", limit=BLOCK_BYTES)
    archive = Archive(cluster.nodes, limit=20 * BLOCK_BYTES)
    cluster.start().network.lose(15)
    for node in cluster.nodes:
        Resumer(node)

    def unmount(node, chance):
        for _ in range(20):
            with archive.away():
                time.sleep(chance.choice([0] * 10 + [0.05] * 9 + [2]))
            time.sleep(chance.uniform(0, 0.1))

    def kill(node, chance):
        node.restart_on("kept")

    def pause(node, chance):
        node.pause()
        time.sleep(chance.uniform(0.2, 3))
        node.resume()

    def lose_disk(node, chance):
        node.restart_on("empty")
        node.allow_signing_from(engine.slot + 1)
        time.sleep(3)

    def restore_backup(node, chance):
        node.back_up()
        time.sleep(3)
        node.restart_on("backup")
        node.allow_signing_from(engine.slot + 1)

    def torment(index):
        chance, until = random.Random(index), time.monotonic() + 25
        while time.monotonic() < until:
            time.sleep(chance.uniform(0.5, 2))
            faults[index](cluster.nodes[index], chance)

    faults = [unmount, kill, kill, pause, lose_disk, restore_backup]
    with Engine(cluster, BLOCK_BYTES, quorum=3) as engine:
        archive.wait_until_it_grows()
        each(range(len(faults)), torment)
        archive.wait_until_it_grows()
    cluster.finalize(cluster.root)
    each(cluster.nodes, lambda node: node.restart_alone())


def test_only_a_nodes_own_archive_is_used(make_cluster):
    cluster = make_cluster([1000] * 3, slot_ms=100, limit=BLOCK_BYTES)
    archive, node = Archive(cluster.nodes, limit=20 * BLOCK_BYTES), cluster.nodes[0]
    old_copy, emptied = cluster.folder / "old-copy", cluster.folder / "emptied"
    another = init_archive(cluster.folder / "another")
    emptied.mkdir()
    shutil.copy(archive.store / "identity", emptied)
    with Ledger(cluster.start(), BLOCK_BYTES, quorum=2, varied=False) as ledger:
        archive.wait_until_it_grows()
        with archive.away():
            shutil.copytree(archive.store, old_copy, ignore=shutil.ignore_patterns("*#*"))
        ledger.wait_for_progress(20)
        for instead in None, another, emptied, old_copy:
            archive.wait_until_it_grows()
            # The last refusal lasts until a step has ended, and its segments are gone.
            wait_for(lambda: not node.status().archive.refusal, "the archive to be accepted")
            with archive.away(instead):
                # A block is read from memory for a second after its write, even if it has moved.
                time.sleep(1)
                for _ in range(2):
                    wait_for(lambda: node.status().archive.refusal, "the archive to be refused")
                    assert node.read(archived_by(node)[-1]).code == "UNAVAILABLE"
                    node.restart_on("kept")
                ledger.wait_for_progress(25)
                wait_for(lambda: node.status().archive.local_bytes > archive.limit, "a full folder")
        wait_for(lambda: node.status().archive.local_bytes <= archive.limit, "the disk to empty")
        wait_for(lambda: not node.status().archive.fault, "the fault to end")
    cluster.finalize(cluster.root)
    each(cluster.nodes, lambda node: node.restart_alone())
    node.kill()
    config = (node.folder / "node.toml").read_text()
    (node.folder / "bare.toml").write_text(config[: config.index("[history]")])
    command = [KESTREL, "node", "--config", node.folder / "bare.toml"]
    refusal = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert refusal.returncode and "archive" in refusal.stderr


def test_a_damaged_or_lost_archive_is_mended_from_a_peer_that_has_none(make_cluster):
    cluster = make_cluster([1000] * 3, schedule="consensus", limit=BLOCK_BYTES)
    archive, node = Archive(cluster.nodes[:1], limit=20 * BLOCK_BYTES), cluster.nodes[0]
    chance = random.Random(3)

    def wait_until_mended(blocks):
        for block in blocks:
            wait_for(lambda: node.read(block).code == "OK", f"{block} to be fetched")
        wait_for(lambda: not stored_blocks(node.data).keys() & blocks, "the blocks to be moved")
        assert all(node.read(block).code == "OK" for block in blocks)
        assert not node.told("disk_fault")

    places = {}

    def have_moved():
        places.update(stored_blocks(node.data))
        return len(places.keys() & archived_by(node)) >= 30

    with Engine(cluster.start(), BLOCK_BYTES, quorum=2):
        wait_for(have_moved, "30 blocks to move")
        archive.stop()
        files, moved = archived_segments(node.data, archive.store), archived_by(node)
        objects = [block for block in moved if block in places][:20]
        # Other blocks share the segments of these.
        cluster.record.note("archive_damaged", blocks=moved)
        for n, block in reversed(list(enumerate(objects))):
            parts = [place._replace(file=files[place.file.name]) for place in places[block]]
            size = sum(part.length for part in parts)
            with suppress(FileNotFoundError, IndexError):
                if n % 5 == 4:
                    parts[0].file.unlink()
                elif n % 2:
                    os.truncate(parts[0].file, parts[0].offset)
                else:
                    flip(parts, [150, chance.randrange(size or 1), size - 1][n % 3])
        wait_until_mended(objects)
        assert node.status().counters["archive_damaged_blocks"] >= 15

        node.kill()
        cluster.record.note("archive_damaged", blocks=cluster.chain())
        shutil.rmtree(archive.store / cluster.file["cluster"])
        (archive.store / "identity").unlink()
        init_archive(archive.store)
        subprocess.run(
            [KESTREL, "archive", "adopt", "--config", node.folder / "node.toml"], check=True
        )
        node.start()
        wait_until_mended(objects)


NEEDS_FREE_CORES = pytest.mark.long, pytest.mark.xfail(reason="bugs 725 and 757", strict=False)


@pytest.mark.parametrize(
    ("schedule", "in_a_minute"),
    [
        pytest.param("clock", False, id="clock"),
        pytest.param("clock", True, id="clock_in_a_minute", marks=NEEDS_FREE_CORES),
        pytest.param("consensus", True, id="consensus"),
    ],
)
def test_a_node_catches_up_on_a_disk_smaller_than_the_chain(make_cluster, schedule, in_a_minute):
    block_bytes = 8_000_000 if schedule == "clock" and CORES >= 16 else BLOCK_BYTES
    leaders = [1, 2, 3] if schedule == "clock" else ()
    cluster = make_cluster([1000] * 4, leaders=leaders, schedule=schedule, limit=block_bytes)
    cluster.reads_at_once = False
    node, limit = cluster.nodes[0], 20 * block_bytes
    archive = Archive([node], limit)
    Archive(cluster.nodes[1:], limit)
    cluster.mount_tmpfs(node.data.parent, 2 * limit)
    cluster.start(cluster.nodes[1:])
    if schedule == "clock":
        load = Ledger(cluster, block_bytes, quorum=3, lag=2, varied=False)
    else:
        load = Engine(cluster, block_bytes, quorum=3, proposers=[1, 2, 3])

    # First the chain goes on growing, and the node's disk is the only bound.
    with load:
        wait = load.wait_for_progress if in_a_minute else load.wait_for_length
        wait(60 if schedule == "clock" else 200)
        node.start("empty")
        if schedule == "consensus":
            load.attached.add(node)
        far = cluster.root
        wait_for(lambda: far in node.blocks("rooted"), "the node to catch up")
    cluster.finalize(cluster.root)

    # Then the limit itself is, though the node is killed and its archive goes away for a while.
    for joins_late in False, True:
        node.cut()
        node.restart_on("empty")
        with archive.measuring(node):
            if joins_late:
                assert node.start_from(cluster.root).code == node.fill_from(0).code == "OK"
            node.set_root(cluster.root)
            with archive.away():
                node.heal()
                time.sleep(3)
                node.cut()
                node.restart_on("kept")
                node.set_root(cluster.root)
                node.heal()
            for block in cluster.chain():
                wait_for(lambda: node.read(block).code == "OK", f"the node to get {block}")
        assert not node.told("disk_fault")


def test_an_engine_that_awaits_each_proposal_lets_its_node_catch_up_within_the_limit(make_cluster):
    cluster = make_cluster([1000] * 4, schedule="consensus", limit=BLOCK_BYTES)
    node, limit = cluster.nodes[0], 20 * BLOCK_BYTES
    archive = Archive([node], limit)
    cluster.mount_tmpfs(node.data.parent, 3 * limit // 2)
    cluster.start(cluster.nodes[1:])
    with Engine(cluster, BLOCK_BYTES, quorum=3, proposers=[1, 2, 3]) as engine:
        engine.wait_for_progress(400)
        cluster.network.lose(15)
        node.start("empty")
        with archive.measuring(node):
            engine.attached.add(node)
            far = cluster.root
            wait_for(lambda: far in node.blocks("rooted"), "the node to catch up")
