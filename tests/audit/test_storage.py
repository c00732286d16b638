"""Damage to each kind of file that docs/storage.md names."""

import os
import random
import subprocess
from pathlib import Path

import pytest

from checker.record import slot_of, unname
from harness import KESTREL, sleep_until, wait_for
from harness.layout import ENTRY, PAGE, Place, all_frames, flip, frames, segments, stored_blocks
from harness.ledger import Ledger
from spec import wire


def node_with_a_chain_and_a_proof(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[0, 1, 2, 3], slot_ms=100).start()
    rogue, node = cluster.rogue, cluster.nodes[0]
    slot = rogue.next_slot()
    rogue.wait_live(slot)
    rogue.send(0, [rogue.sign(slot, None, [[n, 9]]).sets[0][0] for n in (1, 2)], wire.HALF_PROOF)
    cluster.due("equivocation", slot)
    with Ledger(cluster, 5000, quorum=3, varied=False) as ledger:
        ledger.wait_for_progress(35)
        ledger.wait_for_progress(35)
    cluster.finalize(cluster.root)
    return node


def assert_refused_unchanged(node):
    def contents():
        return {file: file.read_bytes() for file in node.data.rglob("*") if file.is_file()}

    before, run = contents(), node.run("node")
    assert run.returncode == 2 and "kestrel recover" in run.stderr, run.stderr
    assert contents() == before


def test_damage_to_the_index_and_one_copy_of_each_record_loses_nothing(make_cluster):
    node = node_with_a_chain_and_a_proof(make_cluster)

    def damage():
        log = all_frames(node.data)
        tables = {fields[0] for frame in log for kind, fields in frame.records if kind == ENTRY}
        assert b"\3" in tables, "no frame has the proof"
        pages = [page for frame in log for page in frame.pages]
        pages += [Place(file, 0, PAGE) for file in node.data.rglob("*") if file.is_file()]
        # Unlike a flip, this does not undo what an earlier call did.
        for page in pages:
            page.write(b"damage", 20)

    def lose(pattern):
        files = list(node.data.glob(pattern))
        assert files
        for file in files:
            file.unlink()
        assert_refused_unchanged(node)
        node.recover()

    node.restart_alone(meanwhile=damage)
    # Only a folder that has sealed a segment, as a recovery does, has an index.
    for pattern in "checkpoint", "index/*", "head":
        node.restart_alone(meanwhile=lambda: lose(pattern))
    node.restart_alone(meanwhile=damage)


@pytest.mark.parametrize("how", ["removed", "cut short"])
def test_a_node_that_has_lost_a_segment_is_recovered_and_fetches_the_rest(make_cluster, how):
    node = node_with_a_chain_and_a_proof(make_cluster)
    node.kill()
    log = list(frames(node.data))
    middle = log[len(log) // 2].pages[0]
    segments(node.data)[0].unlink() if how == "removed" else os.truncate(middle.file, middle.offset)
    assert_refused_unchanged(node)
    node.recover()
    node.start("old")


def test_damage_under_a_running_node_is_neither_returned_nor_served(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[3], coding="32:32").start()
    rogue, node, chance = cluster.rogue, cluster.nodes[0], random.Random(7)
    versions = [rogue.lead(None, [[0, 700_000]])]
    for seed in 1, 2:
        versions.append(rogue.lead(versions[-1].block, [[seed, 700_000]]))
    rogue.served.clear()
    sleep_until(cluster.rules.start_of(slot_of(versions[-1].block)))
    cluster.finalize(versions[-1].block)
    node.kill()
    node.start("damaged")
    stored, third = stored_blocks(node.data), versions[2].block
    sound = [place.read() for place in stored[third]]
    for version in versions:
        flip(stored[version.block], chance.randrange(300_000, 600_000))
    # One is asked for by a peer, and one by a client. The scrub alone must find the third.
    for each_set in versions[0].sets:
        request = wire.ask_shreds(unname(versions[0].block)[0], each_set[0].header.id, (), 64)
        rogue.say(0, wire.ASK_SHREDS, rogue.nonce(), request)
    assert node.read(versions[1].block).code in ("DATA_LOSS", "OK")
    wait_for(
        lambda: [place.read() for place in stored_blocks(node.data)[third]] == sound,
        "the scrub to mend the block",
    )


def test_a_new_key_and_the_directories_that_lead_to_it_are_synced(tmp_path):
    shim, source = tmp_path / "synced.so", Path(__file__).parent / "harness/synced.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
    options = dict(cwd=tmp_path, env=os.environ | {"LD_PRELOAD": str(shim)}, check=True, text=True)
    for command, key in ("keygen new.key", "new.key"), ("init net", "net/node-0/node.key"):
        run = subprocess.run([KESTREL, *command.split()], capture_output=True, **options)
        synced = list(map(Path, run.stderr.splitlines()))
        later = synced[synced.index(tmp_path / key) :]
        assert {tmp_path / up for up in Path(key).parents} <= set(later), command
