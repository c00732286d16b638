"""3504. After all clocks were ahead for a moment, a full node among transports says SLOW_CLOCK, with a right clock and fresh roots.

With --control its peers are full nodes. It needs `cc`, and is built on the rig of `record`.
"""

import time

from rig import CONTROL, Net, clock_behind, must, pb, run


def main():
    net = Net(4, leaders=[0, 1])
    full = net.nodes[3]
    for it in net.nodes:
        it.env = clock_behind(0)
        it.top = "" if CONTROL or it is full else "ledger = false"
    net.start()
    time.sleep(1)

    def publish(parent):
        slot = full.status().slot + 1
        return net.nodes[slot % 2].publish(slot, parent).must()

    def finalize(parent):
        block = publish(parent)
        for it in net.nodes:
            if not it.top:
                it.root(block)
        return block

    final = finalize(b"")
    must(lambda: full.status().current, "a current node")
    clock_behind(-3600)
    time.sleep(1)
    early = publish(final)
    must(lambda: all(it.read("FetchBlock", id=early) for it in net.nodes), "the early block")
    clock_behind(0)
    time.sleep(1)

    end = time.time() + 35
    while time.time() < end:
        final = finalize(final)
    status = full.status()
    why = pb.NotCurrent.Name(status.not_current)
    return not status.current, f"35 s later: current: {status.current} ({why}), in slot {status.slot} with the root {status.root.slot}"


run(main)
