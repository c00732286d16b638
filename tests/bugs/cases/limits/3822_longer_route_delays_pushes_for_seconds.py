"""One node's route grows in two steps. It takes that for a queue for many seconds, and its partners' pushes come late.

Built on the rig of `limits`. Needs 2 cores. Twelve validators on unlimited links stream 500 kB in each slot. The paths of
node 11 lose 15%. They grow from 15 ms to 35 ms, and 0.4 s later to 200 ms. In the control they grow in one step.
"""

from rig import CONTROL, Rig, main

NODES, FAR = 12, 11


def test():
    lab = Rig(NODES, delay_ms=15, declared=[1000] * NODES).take_turns(range(4))

    def route(**options):
        lab.paths([FAR], range(FAR), **options)
        lab.paths(range(FAR), [FAR], **options)

    route(loss=0.15)
    steps = [(6, 35)] * (not CONTROL) + [(6.4, 200)]
    result = lab.start().run(13, 500_000, [(at, lambda ms=ms: route(delay_ms=ms)) for at, ms in steps], pieces=4, over=0.38)
    lab.show(result, 2)
    assert all(node == FAR for _, node, *_ in result.late), "this machine is too busy"
    waits = sorted(max(lab.waits(it)) for it in result.blocks if it.t > 8 and not it.error)
    late = sum(it.t > 8 for it, *_ in result.late)
    return late > 1, f"from 1.6 s after the change, {late} of {len(waits)} blocks were late, and the median took {waits[len(waits) // 2]:.2f} s"


main(test)
