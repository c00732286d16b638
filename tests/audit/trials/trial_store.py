"""Three nodes of five are killed again and again, with failed syncs and torn writes."""

import io
import random
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness import KESTREL
from harness.archive import Archive
from harness.cluster import each
from trials.faults import fault, restart_alone
from trials.scenes import any_size
from trials.stage import Scene, Stage

KILLS_OF_EACH = 150
SHIMS = Path(__file__).parent / "unsynced.c", Path(__file__).parents[1] / "harness/syncs.c"


def preload(stage, nodes):
    shims = [stage.folder / f"{source.stem}.so" for source in SHIMS]
    for shim, source in zip(shims, SHIMS):
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
    for node in nodes:
        (node.folder / "unsynced").mkdir()
        node.environment["LD_PRELOAD"] = ":".join(map(str, shims))


def unsynced_writes(note):
    stream = io.BytesIO(note.read_bytes())
    while len(head := stream.read(16)) == 16:
        offset, length = struct.unpack("qq", head)
        yield offset, stream.read(length)


def cut_power(node):
    """Keeps or loses each sector that a stopped node has not synced. Names and holes all stay."""
    files = {str(path.stat().st_ino): path for path in node.data.rglob("*") if path.is_file()}
    for note in (node.folder / "unsynced").iterdir():
        if path := files.get(note.name):
            node.note("torn", file=str(path.relative_to(node.data)))
            with open(path, "r+b") as file:
                for offset, old in reversed(list(unsynced_writes(note))):
                    share, sector = random.choice([0, 0.02, 0.5, 1]), random.choice([512, 4096])
                    for at in range(0, min(len(old), path.stat().st_size - offset), sector):
                        if random.random() < share:
                            file.seek(offset + at)
                            file.write(old[at : at + sector])
        note.unlink()


def fail_syncs(node):
    """Its syncs fail for a moment. Half of the time it may then recover before it is killed."""
    node.note("syncs_stop", life=node.life)
    (node.folder / "syncs-fail").touch()
    time.sleep(random.uniform(0, 0.2))
    if random.random() < 0.5:
        (node.folder / "syncs-fail").unlink()
        time.sleep(random.uniform(0, 1))


def torment(stage, node):
    for _ in range(KILLS_OF_EACH):
        time.sleep(random.choice([0.01, 0.05, 0.1, 0.2, 0.4, 1]) * random.uniform(0.5, 1.5))
        if random.random() < 0.2:
            fail_syncs(node)
        node.kill()
        (node.folder / "syncs-fail").unlink(missing_ok=True)
        while random.random() < 0.3:
            node.kill_while_starting(random.uniform(0, 0.06))
        if random.random() < 0.7:
            cut_power(node)
        restart_alone(stage, node)


@pytest.mark.parametrize(
    "lanes, schedule, history",
    [(1, "clock", "archive"), (1, "consensus", "local"), (3, "clock", "local"), (3, "consensus", "archive")],
)  # fmt: skip
def test_kills_and_power_cuts(request, lanes, schedule, history, seed):
    scene = Scene(
        5, 5, lanes, slot_ms=100, limit=300_000, size=any_size, schedule=schedule, streamers=(),
        finality=0.3, cut_every=0.05,
    )  # fmt: skip
    stage = Stage(scene)
    victims, verify = stage.validators[2:], ["--verify", "--validators", "../validators.toml"]
    preload(stage, victims)
    if history == "archive":
        verify += ["--archive", Archive(victims, limit=4_000_000).path]
    with stage.under_load(request):
        with fault(stage, "kills"):
            each(victims, lambda node: torment(stage, node))
        torn = [entry for entry in stage.record[:] if entry.op == "torn"]
        assert any(entry.file.startswith("segments") for entry in torn), "no commit was torn"
        for node in victims:
            with fault(stage, "inspection", node):
                node.kill()
                command = [KESTREL, "inspect", node.data, *verify]
                run = subprocess.run(
                    command, check=False, cwd=node.folder, capture_output=True, text=True
                )
                assert run.returncode == 0, run.stdout[-1000:] + run.stderr
                # Each read of a folder archive syncs five times, so slow syncs end with the faults.
                del node.environment["LD_PRELOAD"]
                node.start()
