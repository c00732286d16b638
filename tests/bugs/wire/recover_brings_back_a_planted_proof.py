"""1233. `recover` of a backup that has been started brings back a planted proof, although the archive has the true one.

The planted proof's two shreds are of one version. With --control `recover` comes before the first start.
"""

import sys

sys.dont_write_bytecode = True
from types import SimpleNamespace

from rig import *

SHOWN, HALF = 14, 1


def main() -> tuple[bool, str]:
    history = '[history]\narchive = "archive"\nlocal_limit_bytes = 4000000'
    net = Net([10] * 2, played=[1], leaders=[1] * 20 + [0] * 900, slot_ms=100, lead_in=3,
              max_block_bytes=500_000, config=lambda _: history)
    cheat, (node,) = net.played[1], net.nodes
    a, b = (cheat.sign(5, None, bytes(SET) + letter * (2 * SET + 1)) for letter in (b"A", b"B"))

    def call(*words: object) -> None:
        subprocess.run(list(map(str, words)), cwd=node.folder, check=True, capture_output=True)

    def versions() -> str:
        rules = SimpleNamespace(id=net.id, leader_key=lambda _: net.keys[1])
        pair = shreds.check_proof(rules, node.proofs()[0].encoded)
        return "".join(sorted("A" if it.header == a[it.header.number][0].header else "B" for it in pair))

    call("mkdir", "archive")
    call(KESTREL, "archive", "init", "archive")
    net.start()
    node.kill(signal.SIGTERM)
    call("cp", "-a", "data", "backup")
    net.start()
    sleep_until(net.start_of(5))
    cheat.say(0, SHOWN, HALF, bytes(b[3][0].header) + b[3][0].signature + a[0][0].header.id)
    cheat.send(0, [a[0][0], a[3][0]], wire.HALF_PROOF)
    assert wait(node.proofs, 5) and versions() == "AA"
    time.sleep(3)
    cheat.send(0, [a[1][0], b[1][0]], wire.HALF_PROOF)
    assert wait(lambda: versions() == "AB", 5)
    tip, first = None, max(20, net.slot())
    for _ in range(25):
        sleep_until(net.start_of(slot := max(20, net.slot() + 1)))
        tip = node.publish(slot, tip, os.urandom(400_000))
        node.set_root([tip])
    assert wait(lambda: node.status().archive.archived_before > first + 5, 20)
    node.kill(signal.SIGTERM)
    shutil.rmtree(node.folder / "data")
    call("cp", "-a", "backup", "data")
    if "--control" not in sys.argv:
        node.start(net.slot() + 1)
        node.kill(signal.SIGTERM)
    call(KESTREL, "recover", "--config", "node.toml")
    node.start(net.slot() + 1)
    return not wait(lambda: versions() == "AB", 20), f"the proof has shreds of the versions {versions()}"


run(main)
