"""One validator sends long `RelayMap` messages for a slot that is never opened.

They wait unchecked. Their room is counted in packets, but a message that is joined from parts has 17 kB.
With --control the same number of messages have the usual length.
"""

import struct

from lab import *

LANES, COUNT, FAR = 4, 80_000, 1 << 40


def main():
    net = Net([10, 10, 10, 1], played=[3], schedule="consensus", lanes=LANES).start()
    victim, cheat = net.nodes[0], net.played[3]
    link = cheat.links[0]
    time.sleep(1)
    before = victim.rss_mb()
    length, filler = (1300 if CONTROL else 17 * 1024), os.urandom(1024)

    def waiting():
        counters = victim.counters()
        return counters.get("packet_unopened", 0) + counters.get("packet_malformed", 0)

    # The sender keeps within its budget of messages, so that the node reads them all.
    began, each_second = time.time(), 15_000 if CONTROL else 900

    for nth in range(COUNT):
        # No leader has signed it. The bytes are random.
        first = wire.message(wire.RELAY_MAP, FAR, wire.u64(nth) + filler)
        if CONTROL:
            cheat.send(0, [first.ljust(length, b"x")], wire.MESSAGE)
        else:
            payloads = [first[:1024]] + [filler] * 16
            frames = [wire.message(wire.PART, nth, struct.pack("<HBB", length, 1, index) + payload)
                      for index, payload in enumerate(payloads)]
            for at in range(0, 17, 8):
                cheat.raw(0, link.pack(frames[at : at + 8], wire.MESSAGE))
        if nth % 100 == 99:
            wait(lambda: waiting() > nth - 50, 0.05)  # noqa: B023
            sleep_until(began + nth / each_second)
    cheat.close()
    # The sender is gone. Nothing frees what it has left.
    time.sleep(20)
    assert not victim.has_died(), victim.log()[-500:]
    assert waiting() > COUNT * 0.9, f"only {waiting()} messages arrived"
    added = victim.rss_mb() - before
    return added > 256, f"{waiting()} messages add {added:.0f} MB to a node of {before:.0f} MB, 20 s after the last; the room is meant to be 128 MB"


run(main)
