#!/usr/bin/env python3
"""Draws sizes.png: the wait and the bytes over cluster size and block size, streamed and whole.

    pip install matplotlib
    docs/plots/sizes.py target/release/kestrel target/sizes

It simulates each point that the folder does not have yet, which takes about three core-hours in all.
"""

import json
import subprocess
import sys
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
NODES = [30, 100, 300, 1000]
SIZES = ["100kB", "1MB", "8MB"]
FEEDS = {"stream": "streamed", "burst": "handed over whole"}


def point(kestrel, folder, nodes, size, feed):
    """The means over three seeds of the `ordinary` network."""
    path = folder / f"{nodes}-{size}-{feed}.json"
    if not path.exists():
        changes = f"--nodes {nodes} --block-size {size} --slots 20 --set blocks.feed={feed} --seeds 3 --seed 3001"
        scenario = HERE / "../../scenarios/ordinary.toml"
        subprocess.run([kestrel, "sweep", scenario, *changes.split(), "--json", path], check=True)
    return json.loads(path.read_text())["rows"][0]


def main(kestrel, folder):
    folder.mkdir(parents=True, exist_ok=True)
    figure, axes = plt.subplots(2, 2, figsize=(9, 6), sharex=True, sharey="row", layout="constrained")
    for (feed, title), waits, wire in zip(FEEDS.items(), *axes):
        for size in SIZES:
            rows = [point(kestrel, folder, nodes, size, feed) for nodes in NODES]
            (line,) = waits.plot(NODES, [row["mean_p99_ms"] for row in rows], "o-", label=size)
            floor = [row["mean_p99_ms"] / row["p99_over_floor"] for row in rows]
            waits.plot(NODES, floor, ":", color=line.get_color())
            wire.plot(NODES, [row["wire_bytes_per_block_byte"] for row in rows], "o-")
        waits.set_title(f"Blocks that are {title}")
        wire.set_xscale("log")
        wire.set_xticks(NODES, map(str, NODES))
        wire.set_xlabel("validators")
    axes[0, 0].set(ylabel="p99 wait in ms (dotted: the floor)", ylim=(0, None))
    axes[1, 0].set(ylabel="wire bytes for each block byte", ylim=(1, None))
    axes[0, 0].legend(title="block size")
    figure.savefig(HERE / "sizes.png", dpi=90)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
