"""An honest member without stake keeps a leader with most of the stake from finding that its uplink is full.

Needs 2 cores, and the rig of cases/limits. Two validators have 90 and 10% of the stake, and two more members have
none. The first leads every slot behind an undeclared uplink of 20 Mbit/s. Its client has 2 MB for each slot, and cuts that
to the capacity that it is told. The control has only the two validators.
"""

from rig import CONTROL, Rig, main


def test():
    unstaked = 0 if CONTROL else 2
    lab = Rig(2 + unstaked, unstaked=unstaked, stakes=[9000, 1000, 0, 0], delay_ms=20).take_turns([0])
    lab.link([0], 20, ways=["up"])
    lab.start().run(20, lambda it: min(2_000_000, lab.advised(0)))
    lab.timeline(4)
    waits = [wait for it in lab.blocks.values() if it.t > 8 and not it.error for wait in lab.waits(it)]
    on_time = sum(it <= 1 for it in waits) / max(len(waits), 1)
    told = [it.capacity_bytes_per_second for _, node, it in lab.statuses if node == 0][-1]
    return on_time < 0.5, f"from second 8, {on_time:.0%} of the pairs were on time; the leader was last told {told / 1e6:.1f} MB/s"


main(test)
