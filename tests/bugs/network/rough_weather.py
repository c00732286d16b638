"""Puts plain nodes through one kind of trouble, and looks for a refused or late block once it is over.

    KESTREL=target/release/kestrel python tests/bugs/network/rough_weather.py CASE

The trouble lasts 8 s, or TROUBLE_SECONDS. From 4 s after that the links carry the load many times over, and every block must be
taken and on time. A harmless case must have none refused at all. Without a case it lists them.
"""

import os
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from wanlab import Lab, main

BEGINS, ENDS = 3, 3 + int(os.environ.get("TROUBLE_SECONDS", "8"))
JUDGED_FROM, SECONDS = ENDS + 4, ENDS + 10
Act = Callable[[Lab], object]


@dataclass
class Case:
    begin: Act
    end: Act = lambda lab: lab.link(range(lab.n), 0)
    # The bytes of a block during the trouble, and outside it.
    sizes: tuple[int, int] = (1_000_000, 1_000_000)
    is_harmless: bool = False
    options: dict[str, object] = field(default_factory=dict)


def links(mbit: float, queue_ms: int = 100, nodes: range | None = None) -> Act:
    return lambda lab: lab.link(nodes or range(lab.n), mbit, queue_ms)


def paths(**settings: float) -> Act:
    return lambda lab: lab.paths(**settings)


def again(act: Act, times: int, gap: float) -> Act:
    return lambda lab: [(act(lab), time.sleep(gap)) for _ in range(times)]


def restarts_at_the_limit(lab: Lab) -> None:
    links(30)(lab)
    time.sleep(2)
    for node in range(3):
        lab.kill(node, 0.3)


def flap(lab: Lab) -> None:
    for mbit in [10, 0] * 4:
        links(mbit)(lab)
        time.sleep(0.9)


HEAVY = (3_000_000, 1_000_000)
CASES = {
    "overload": Case(links(30), sizes=HEAVY),
    "load-falls": Case(links(60), lambda _: None, (4_000_000, 200_000)),
    "policers": Case(links(30, 2), sizes=HEAVY),
    "bloated": Case(links(20, 3000), sizes=HEAVY),
    "trickle": Case(links(1)),
    "mended-for-more": Case(links(10), sizes=(3_000_000, 3_000_000)),
    "flapping": Case(flap),
    "restarts": Case(restarts_at_the_limit, sizes=HEAVY),
    "lanes": Case(links(20), sizes=(800_000, 250_000), options={"lanes": 4}),
    "consensus": Case(links(20), sizes=HEAVY, options={"consensus": True}),
    "transports": Case(links(20), sizes=HEAVY, options={"init": ["--no-ledger"]}),
    "pair": Case(links(5), sizes=HEAVY, options={"nodes": 2}),
    "slow-whale": Case(links(3, nodes=range(1)), options={"stakes": [9000] + [1000] * 5}),
    "heavy-loss": Case(paths(loss=0.6), paths(loss=0)),
    "deaf-majority": Case(lambda lab: lab.cut(range(4), 7, sending=False)),
    "mute-majority": Case(lambda lab: lab.cut(range(4), 7, receiving=False)),
    "slow-minority": Case(links(2, nodes=range(1)), is_harmless=True, options={"stakes": [1] + [1000] * 5}),
    "longer-routes": Case(paths(delay_ms=180), paths(delay_ms=20), is_harmless=True),
    "jitter": Case(paths(jitter_ms=80), paths(jitter_ms=0), is_harmless=True),
    "promised-loss": Case(paths(loss=0.15), paths(loss=0), is_harmless=True),
    "frozen-links": Case(again(lambda lab: lab.freeze(range(lab.n), 0.4), 5, 1.5), is_harmless=True),
    "pauses": Case(again(lambda lab: lab.pause(range(lab.n), 0.4), 5, 1.1), is_harmless=True),
}


def test() -> tuple[bool, str]:
    case = CASES[sys.argv[1]]
    lab = Lab(**{"nodes": 6, "delay_ms": 20, **case.options}).start()
    script = [(BEGINS, lambda: case.begin(lab)), (ENDS, lambda: case.end(lab))]
    whole = lab.run(SECONDS, lambda block: case.sizes[not BEGINS <= block.t < ENDS], script)
    lab.show(whole, most=2)
    after = lab.judge(JUDGED_FROM)
    needless = whole.refused if case.is_harmless else after.refused
    rooted = [it for chain in lab.chains for it in chain]
    lacking = [(node, it.slot) for it in rooted for node in range(lab.n) if (node, it.slot, it.lane) not in lab.complete]
    waits = [lab.complete.get((node, it.slot, it.lane), (inf,))[0] - it.called for it in rooted for node in range(lab.n)]
    print(f"  the chain's slowest block took {max(waits):.1f} s")
    last_refused = max((it.t for it in whole.refused), default=0)
    last_late = max((it.t for it, *_ in whole.late), default=0)
    return bool(needless or after.late or any(not lab.faults[node] for node, _ in lacking)), (
        f"{len(needless)} needless refusals, and {after.late_blocks} late blocks afterwards. The last refused was at "
        f"{last_refused:.1f} s, and the last late at {last_late:.1f} s. {len(lacking)} copies of the chain's blocks never came."
    )


if len(sys.argv) < 2:
    print(*CASES)
else:
    main(test)
