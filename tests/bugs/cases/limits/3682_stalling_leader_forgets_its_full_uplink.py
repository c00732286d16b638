"""A leader on a machine that stalls forgets its full uplink after 2 s of light load, so every burst makes blocks late anew.

Needs 2 cores, and the rig of cases/limits. Of six validators, nodes 0 and 1 lead in turn. Node 0 has an undeclared uplink
of 20 Mbit/s, which never changes. Its client has 2 MB for each slot for 7 s, then 20 kB for 9 s, then 2 MB again, and cuts
that to the capacity that it is told. Node 1 always sends 100 kB. Node 0 is stopped for 150 ms every 0.7 s, but not in the control.
"""

import time

from rig import CONTROL, Rig, main, setting

CYCLE, BURST, SECONDS = 16, 7, 22


def stall(lab):
    while time.time() < lab.began + SECONDS:
        lab.pause([0], setting("STALL", 0.15))
        time.sleep(0.52)


def size(lab, block):
    if block.leader:
        return 100_000
    return min(2_000_000 if block.t % CYCLE < BURST else 20_000, lab.advised(0))


def test():
    lab = Rig(6, delay_ms=20).take_turns([0, 1])
    lab.link([0], 20, ways=["up"])
    lab.start().run(SECONDS, lambda it: size(lab, it), [] if CONTROL else [(0, lambda: stall(lab))])
    lab.timeline(4)
    told = [(at, it) for at, node, it in lab.statuses if node == 0]
    print("  node 0 was told, in MB/s:", " ".join(f"{it.capacity_bytes_per_second / 1e6:.1f}" for _, it in told[::2]))
    assert any(it.capacity_bytes_per_second < 10e6 for at, it in told if at < BURST + 1), "the first burst gave no grant"
    later = [it for it in lab.blocks.values() if it.t >= CYCLE and it.leader == 0]
    bad = [it for it in later if it.error or max(lab.waits(it)) > 1]
    most = max(it.capacity_bytes_per_second for at, it in told if BURST + 1 < at < CYCLE + 2) / 1e6
    return most > 10, f"after the first burst node 0 was told up to {most:.1f} MB/s; {len(bad)} of its {len(later)} blocks in the second were late or refused"


main(test)
