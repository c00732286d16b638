"""1071. A second version of an old block leaves no witness while the archive hangs, so a clean restart forgets it.

Both nodes get all of version B, and are stopped 10 s later. With --control the archive answers 503 in place of hanging.
With --stay nobody restarts.
"""

import sys

sys.dont_write_bytecode = True
from rig import *

sys.path.append("tests/bugs/field")
from fake_s3 import S3

LANES = 16


def main() -> tuple[bool, str]:
    history = '[history]\narchive = "s3://bucket/a"\nlocal_limit_bytes = 2000000'
    net = Net([10] * 3, played=[2], schedule="consensus", lanes=LANES, max_block_bytes=20_000, config=lambda _: history)
    subprocess.run([KESTREL, "archive", "init", "s3://bucket/a"], check=True, capture_output=True)
    net.start()
    cheat, is_back = net.played[2], threading.Event()
    a, b = (cheat.sign(LANES, None, data) for data in (b"version A", b"version B"))
    cheat.serve(a)
    for node in net.nodes:
        node.open(1, 2)
        cheat.send(node.index, a[0])
    tip = id_of(a)
    assert wait(lambda: all(node.has(tip) for node in net.nodes), 10)
    for slot in range(2, 300):
        for node in net.nodes:
            node.open(slot, 0)
            node.set_root([tip] + [None] * (LANES - 1))
        tip = net.nodes[0].publish(slot, tip, os.urandom(15_000))
    assert wait(lambda: all(node.status().archive.archived_before > 20 for node in net.nodes), 20)

    def stop() -> None:
        for node in net.nodes:
            assert node.kill(signal.SIGTERM) == 0

    def start() -> None:
        for node in net.nodes:
            node.start(300)
            node.set_root([tip] + [None] * (LANES - 1))

    # This empties the caches, as time would.
    stop()
    start()
    time.sleep(1)
    if "--control" in sys.argv:
        S3.fault = lambda handler: not is_back.is_set() and not handler.answer(503)
    else:
        S3.fault = lambda _: not is_back.wait()
    for node in net.nodes:
        cheat.send(node.index, b[0])
    time.sleep(10)
    if "--stay" not in sys.argv:
        stop()
        start()
    is_back.set()
    if wait(lambda: all(node.proofs() for node in net.nodes), 30):
        return False, "every node has the proof"
    unsaved = sum(bool(node.told("evidence_unsaved")) for node in net.nodes)
    return True, f"every node got both versions; proofs: {[len(it.proofs()) for it in net.nodes]}, evidence_unsaved: {unsaved}"


run(main)
