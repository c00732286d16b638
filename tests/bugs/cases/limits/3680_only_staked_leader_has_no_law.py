"""A leader whose peers all have no stake never finds that its uplink is full.

Needs 2 cores, and the rig of cases/limits. One validator with stake leads every slot behind an undeclared uplink of
20 Mbit/s, and five honest members without stake listen. Its client has 2 MB for each slot, and cuts that to the capacity
that it is told. In the control the five have stake.
"""

from rig import CONTROL, Rig, main, setting


def test():
    lab = Rig(6, unstaked=0 if CONTROL else setting("UNSTAKED", 5), delay_ms=20).take_turns([0])
    lab.link([0], 20, ways=["up"])
    lab.start().run(20, lambda it: min(2_000_000, lab.advised(0)))
    lab.timeline(4)
    waits = [wait for it in lab.blocks.values() if it.t > 6 and not it.error for wait in lab.waits(it)]
    on_time = sum(it <= 1 for it in waits) / max(len(waits), 1)
    told = [it.capacity_bytes_per_second for _, node, it in lab.statuses if node == 0][-1]
    return on_time < 0.5, f"from second 6, {on_time:.0%} of the pairs were on time; the leader was last told {told / 1e6:.1f} MB/s"


main(test)
