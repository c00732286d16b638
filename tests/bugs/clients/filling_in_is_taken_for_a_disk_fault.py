"""Bug 562: a joiner on a sound disk, given a start, a fill and a floor, says that it cannot write to its disk.

It joins again and again, for JOIN_SECONDS. Its syncs take a few ms, as on a busy machine, and none fails.
The control leaves out the fill.
"""

import os
import random
import shutil
import subprocess
import time
from pathlib import Path

from rig import CONTROL, FOLDER, Node, cluster, kestrel, outcome, pb, run, until

BLOCKS = 12
DELAY, SHIM = FOLDER / "delay", FOLDER / "disk.so"


def join(node: Node, start: object) -> str | None:
    """Returns what the node has said of a disk fault, if anything."""
    node.stop()
    os.truncate(DELAY, 0)
    shutil.rmtree(node.folder / "data")
    (node.folder / "log").write_text("")
    assert kestrel("format", "--config", node.config).returncode == 0
    node.start()
    os.truncate(DELAY, random.choice([5, 10, 20, 40]))
    # It has begun to fetch the chain backwards when its client speaks.
    until(lambda: outcome(lambda: node.read(id=start.id))[0] == "OK", random.uniform(0, 2))
    calls = [("StartFrom", pb.StartFromRequest(block=start))]
    calls += [] if CONTROL else [("FillFrom", pb.FillFromRequest(slot=0))]
    calls += [("AllowSigningFrom", pb.AllowSigningFromRequest(slot=1 << 30))]
    answers = [(name, *outcome(lambda n=name, r=request: node.call(n, r))) for name, request in calls]
    until(lambda: (it := node.status()).HasField("root") and (CONTROL or not it.HasField("start")), 20, "the join")
    refused = [it for it in answers if it[1] != "OK"]
    failed = [line for line in node.log().splitlines() if "a write to the store failed" in line]
    assert failed or not refused, refused
    return f"{failed[0]}; refused: {refused}" if failed else None


def main() -> str | None:
    *peers, joiner = nodes = cluster("--nodes", 4, "--slot-ms", 100)
    for node in nodes:
        node.start()
    chain = []
    for _ in range(BLOCKS):
        parent = ["--parent", chain[-1].id.hex()] if chain else ["--genesis"]
        made = peers[0].cli("publish", *parent, "-", stdin=os.urandom(1_000_000))
        assert made.returncode == 0, made.stderr
        chain.append(pb.BlockRef(id=bytes.fromhex(made.stdout.decode().strip().split("/")[-1])))
    for node in peers:
        until(lambda it=node: it.call("SetRoot", pb.SetRootRequest(block=chain[-1])).rooted, 20, "the root")

    source = Path(__file__).parents[1] / "field/troubled_disk.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", SHIM, source], check=True)
    DELAY.touch()
    os.environ.update(LD_PRELOAD=str(SHIM), SYNC_DELAY=str(DELAY))
    end, joins, faults = time.monotonic() + float(os.environ.get("JOIN_SECONDS", "60")), 0, []
    while time.monotonic() < end:
        joins += 1
        if fault := join(joiner, chain[-1]):
            faults.append(fault)
            print(f"join {joins}: {fault}")
    print(f"{joins} joins")
    return f"{len(faults)} of {joins} joins blamed a sound disk" if faults else None


run(main)
