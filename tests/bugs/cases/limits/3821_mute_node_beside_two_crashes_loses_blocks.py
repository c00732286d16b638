"""With lanes, a node that cannot send loses blocks if two of its neighbours crash.

Built on the rig of `limits`. Needs 2 cores. Twenty validators run two lanes with 15% loss, and a fanout of 4 gives them the
stripes that over 200 members have by default. Nodes 17 to 19 stand in one city, and 17 and 18 have double stake.
After 5 s node 19 can no longer send,
and the other two are killed. In the control only one of them is.
"""

from rig import CONTROL, Rig, main

NODES, MUTE, NEIGHBOURS = 20, 19, [17, 18]


def test():
    lab = Rig(NODES, delay_ms=15, loss=0.15, lanes=2, declared=[1000] * NODES, stakes=[1000] * 17 + [2000, 2000, 1000],
              edit=lambda text: text.replace("[[validator]]", "[protocol]\nfanout = 4\n\n[[validator]]", 1))
    lab.take_turns(range(4))
    lab.paths([MUTE, *NEIGHBOURS], [MUTE, *NEIGHBOURS], delay_ms=1)
    script = [(5, lambda: lab.paths(senders=[MUTE], loss=1))]
    script += [(5, lambda it=it: lab.kill(it)) for it in NEIGHBOURS[:1 if CONTROL else 2]]
    result = lab.start().run(9, 128_000, script, pieces=4, over=0.3)
    lab.show(result, 2)
    assert all(node == MUTE for _, node, *_ in result.late), "this machine is too busy"
    blocks = [it for it in result.blocks if it.t > 5 and not it.error]
    never = sum((MUTE, it.slot, it.lane) not in lab.complete for it in blocks)
    return bool(result.late), f"of {len(blocks)} blocks, {len(result.late)} were not on time at the mute node, and {never} never came"


main(test)
