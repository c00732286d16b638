"""All routes grow in two steps. Healthy relays take that for a queue of their own, drop what they owe, and a block is late.

Built on the rig of `limits`. Needs 2 cores. Twelve validators on unlimited links with 15% loss publish in every slot of 200 ms.
The way between any two grows from 15 ms to 35 ms, and 0.4 s later to 170 ms. In the control it grows to 170 ms in one step.
Nothing ever queues, and no node is faulty.
"""

import re
import urllib.request

from rig import CONTROL, Rig, main, setting

NODES, LONG_MS = 12, setting("LONG_MS", 170)


def counter(lab, node, name):
    config = (lab.dir / f"c/node-{node}/node.toml").read_text()
    address = re.search(r'\[metrics\][^\[]*?listen = "(.*?)"', config, re.DOTALL)[1]
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics").read().decode()
    return sum(int(float(it.split()[-1])) for it in text.splitlines() if it.startswith(f"kestrel_{name}"))


def test():
    lab = Rig(NODES, slot_ms=200, delay_ms=15, loss=0.15, declared=[1000] * NODES).take_turns(range(4))
    steps = [(6, 35)] * (not CONTROL) + [(setting("AT", 6.4), LONG_MS)]
    script = [(at, lambda ms=ms: lab.paths(delay_ms=ms)) for at, ms in steps]
    result = lab.start().run(8.4, lambda it: 128_000 if it.t > 6.3 else 10_000, script)
    lab.show(result)
    assert lab.net[0] < 0.1 and all(it.t > 6 for it, *_ in result.late), "this machine is too busy"
    slowest = max(max(lab.waits(it)) for it in result.blocks if it.t > 6 and not it.error)
    shed = [counter(lab, i, "shed_shreds") for i in range(NODES)]
    return bool(result.late), f"{len(result.late)} pairs were late, the slowest took {slowest:.2f} s, and the nodes shed {shed} shreds"


main(test)
