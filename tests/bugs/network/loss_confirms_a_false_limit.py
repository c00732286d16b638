"""1030. When routes grow by 20 ms and begin to lose packets, leaders refuse most blocks for 30 s.

The links have no limit, and the loss is random and within the promise. The control has the longer routes from the start.
"""

from wanlab import CONTROL, Lab, main


def test() -> tuple[bool, str]:
    lab = Lab(6, delay_ms=30 if CONTROL else 10)
    script = [(4, lambda: lab.paths(delay_ms=30, loss=0.15))]
    result = lab.take_turns(range(6)).start().run(24, 2_000_000, script, pieces=16, over=0.38)
    lab.show(result)
    refused = [it for it in result.refused if "still carrying earlier blocks" in it.error]
    return bool(refused), f"{len(refused)} of {len(result.blocks)} blocks were refused as over capacity"


main(test)
