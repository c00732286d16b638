"""3204. Messages that wait for a busy link for over a minute fail, although both nodes and the listener are sound.

Two validators declare 2 Mbit/s. One sends 250 messages of 64 KiB at once, which takes about 90 s. Every call must wait and
succeed. With --control the same messages are sent eight at a time.
"""

import sys

sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor

from rig import *


def main():
    sender, peer = Net(2, row={"link_mbit": 2}).start()
    listener, began = peer.stream("Listen", topic=1), time.time()

    def send(number):
        answer = sender.call("SendMessage", to=peer.key, topic=1, data=number.to_bytes(4, "little").ljust(65536), timeout=160)
        return answer, time.time() - began
    failed = [it for it in ThreadPoolExecutor(8 if CONTROL else 250).map(send, range(250)) if not it[0]]
    time.sleep(1)
    assert listener.end is None and all(it.code == "UNAVAILABLE" for it, _ in failed), failed
    text = f"{len(failed)} of 250 calls failed, and the listener got {len(listener.items)} messages"
    return failed, text + (f"; the first failed after {min(t for _, t in failed):.0f} s with {failed[0][0]!r}" if failed else "")


run(main)
