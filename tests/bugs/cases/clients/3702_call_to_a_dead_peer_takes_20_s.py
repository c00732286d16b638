"""A call to a dead peer takes twice the 10 s if an earlier call has timed out.

The peer is killed. One call has a deadline of 0.5 s, and the next one has none.

    --control   the first call is to another topic
"""

import time

from rig import CONTROL, cluster, ending, run


def main():
    a, b = [it.start() for it in cluster("--nodes", 2)]
    b.listen(1)
    assert ending(a.send(b, 1, b"before"))[0] == "OK"
    b.stop()
    assert ending(a.send(b, 2 if CONTROL else 1, b"first", 0.5))[0] != "OK"
    time.sleep(0.1)
    began = time.monotonic()
    end = ending(a.send(b, 1, b"second", 60))
    took = time.monotonic() - began
    print(f"{end} after {took:.1f} s")
    if took > 14:
        return f"a call to a dead peer took {took:.1f} s"


run(main)
