"""A transport that shares its processor never gets some of the blocks that it missed, although it asks for each at once.

Eight transports carry 12 MB/s, and keep each block for about 8 s. One is cut off for 4 s. From then on a neighbour has its
processor for 25 ms of every 100, while its client fetches what it lacks.

    --control   it keeps its processor
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, FOLDER, background, cluster, outcome, pb, run

SLOT_S, BLOCK_BYTES = 0.05, 600_000


def main():
    *peers, node = nodes = cluster("--nodes", 8, "--consensus-slots", "--no-ledger", "--slot-ms", 50, "--max-block-bytes", BLOCK_BYTES)
    file = FOLDER / "net/validators.toml"
    file.write_text(file.read_text().replace("link_mbit = 0", "link_mbit = 1000"))
    for it in nodes:
        it.set("memory_bytes", int(8 / SLOT_S) * BLOCK_BYTES)
        it.start().allow_signing(0)
    blocks, data, is_on = [], os.urandom(BLOCK_BYTES), True

    def lead():
        began, slot = time.monotonic(), 0
        while is_on:
            slot += 1
            time.sleep(max(0, began + slot * SLOT_S - time.monotonic()))
            request = pb.OpenSlotRequest(slot=slot, leader=peers[0].key)
            calls = [it.stub.OpenSlot.future(request, metadata=it.token) for it in nodes]
            calls[0].result()
            for call in calls:
                call.add_done_callback(lambda _: None)
            code, block = outcome(lambda slot=slot: peers[0].publish(slot, None, data, when_signed=True))
            blocks.extend([block] if code == "OK" else [])

    def steal():
        while is_on and not CONTROL:
            for how, seconds in (signal.SIGSTOP, 0.025), (signal.SIGCONT, 0.075):
                node.process.send_signal(how)
                time.sleep(seconds)

    def fetch(block):
        return outcome(lambda: list(node.call("FetchBlock", pb.FetchBlockRequest(id=block.id), 15)))[0], time.monotonic()

    threads = [background(lead), background(steal)]
    time.sleep(4)
    first, rules = len(blocks), "; ".join(f"udp {end} {node.port} drop" for end in ("sport", "dport"))
    subprocess.run(["nft", f"table inet t {{ chain c {{ type filter hook input priority 0; {rules}; }}; }}"], check=True)
    time.sleep(4)
    subprocess.run(["nft", "delete table inet t"], check=True)
    missed, healed = blocks[first:], time.monotonic()
    assert len(missed) >= 50, f"only {len(missed)} blocks were published in 4 s"
    results = list(ThreadPoolExecutor(len(missed)).map(fetch, missed))
    is_on = False
    for thread in threads:
        thread.join()
    came = [at - healed for code, at in results if code == "OK"]
    print(f"{len(came)} of {len(missed)} missed blocks came, in {max(came, default=0):.1f} s")
    if len(came) < len(missed):
        return f"{len(missed) - len(came)} missed blocks never came"


run(main)
