"""Damage to each kind of file that docs/storage.md names."""

import os
import random
import subprocess
from pathlib import Path

from checker.record import slot_of, unname
from harness import KESTREL, sleep_until, wait_for
from harness.layout import slot_file
from harness.ledger import Ledger
from spec import wire


def flip(file, at):
    with open(file, "r+b") as opened:
        opened.seek(at)
        byte = opened.read(1)[0]
        opened.seek(at)
        opened.write(bytes([byte ^ 1]))


def test_damage_to_the_chain_and_one_copy_of_each_record_loses_nothing(make_cluster):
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

    def damage():
        (proof,) = node.data.glob(f"proofs/{slot}-*")
        for file in "identity", "state-a", "state-b", "chain", proof:
            flip(node.data / file, 20)

    node.restart_alone(meanwhile=damage)
    node.restart_alone(meanwhile=(node.data / "chain").unlink)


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
    files = [slot_file(node.data, slot_of(version.block)) for version in versions]
    for file in files:
        flip(file, chance.randrange(300_000, 600_000))
    # One is asked for by a peer, and one by a client. The scrub alone must find the third.
    before = files[2].read_bytes()
    for each_set in versions[0].sets:
        request = wire.ask_shreds(unname(versions[0].block)[0], each_set[0].header.id, (), 64)
        rogue.say(0, wire.ASK_SHREDS, rogue.nonce(), request)
    assert node.read(versions[1].block).code in ("DATA_LOSS", "OK")
    wait_for(lambda: files[2].read_bytes() != before, "the scrub to mend the block")


def test_a_new_key_and_the_directories_that_lead_to_it_are_synced(tmp_path):
    shim, source = tmp_path / "synced.so", Path(__file__).parent / "harness/synced.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
    options = dict(cwd=tmp_path, env=os.environ | {"LD_PRELOAD": str(shim)}, check=True, text=True)
    for command, key in ("keygen new.key", "new.key"), ("init net", "net/node-0/node.key"):
        run = subprocess.run([KESTREL, *command.split()], capture_output=True, **options)
        synced = list(map(Path, run.stderr.splitlines()))
        later = synced[synced.index(tmp_path / key) :]
        assert {tmp_path / up for up in Path(key).parents} <= set(later), command
