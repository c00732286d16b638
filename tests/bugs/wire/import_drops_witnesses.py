"""1076. `recover` of a backup that has been started drops the archive's witnesses, so a second version is not reported.

The node completes and prunes version A, and archives its witness. An earlier backup is restored, started and recovered.
Version B then comes. With --control `recover` comes before the first start.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main() -> tuple[bool, str]:
    history = '[history]\narchive = "archive"\nlocal_limit_bytes = 2000000'
    net = Net([10] * 2, played=[1], leaders=[1] * 20 + [0] * 400, slot_ms=100, lead_in=3,
              max_block_bytes=200_000, config=lambda _: history)
    cheat, (node,) = net.played[1], net.nodes

    def call(*words: object) -> None:
        subprocess.run(list(map(str, words)), cwd=node.folder, check=True, capture_output=True)

    call("mkdir", "archive")
    call(KESTREL, "archive", "init", "archive")
    net.start()
    node.kill(signal.SIGTERM)
    call("cp", "-a", "data", "backup")
    net.start()
    a, b = (cheat.sign(5, None, data) for data in (b"version A", b"version B"))
    sleep_until(net.start_of(5))
    cheat.send(0, a[0])
    assert wait(lambda: node.has(id_of(a)), 10)
    tip = None
    for _ in range(40):
        sleep_until(net.start_of(slot := max(20, net.slot() + 1)))
        tip = node.publish(slot, tip, os.urandom(190_000))
        node.set_root([tip])
    assert wait(lambda: node.status().archive.archived_before > 30, 20)
    node.kill(signal.SIGTERM)
    shutil.rmtree(node.folder / "data")
    call("cp", "-a", "backup", "data")
    if "--control" not in sys.argv:
        node.start(net.slot() + 1)
        node.kill(signal.SIGTERM)
    call(KESTREL, "recover", "--config", "node.toml")
    node.start(net.slot() + 1)
    print("the recovered root is in slot", node.status().root.slot)
    cheat.send(0, b[0])
    is_reported = wait(lambda: node.told("equivocation", 5), 20)
    return not is_reported, f"proofs: {len(node.proofs())}"


run(main)
