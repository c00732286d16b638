"""1235. `recover` of a backup that has been started drops the archive's notes of who led the skipped slots.

Two versions of such a slot then never give `equivocation`. With --control `recover` comes before the first start.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main() -> tuple[bool, str]:
    history = '[history]\narchive = "archive"\nlocal_limit_bytes = 2000000'
    net = Net([10] * 2, played=[1], schedule="consensus", max_block_bytes=200_000, config=lambda _: history)
    cheat, (node,) = net.played[1], net.nodes

    def call(*words: object) -> None:
        subprocess.run(list(map(str, words)), cwd=node.folder, check=True, capture_output=True)

    call("mkdir", "archive")
    call(KESTREL, "archive", "init", "archive")
    net.start()
    node.kill(signal.SIGTERM)
    call("cp", "-a", "data", "backup")
    net.start()
    node.open(5, 1)
    tip = None
    for slot in range(6, 46):
        node.open(slot, 0)
        tip = node.publish(slot, tip, os.urandom(190_000))
        node.set_root([tip])
    assert wait(lambda: node.status().archive.archived_before > 20, 20)
    node.kill(signal.SIGTERM)
    shutil.rmtree(node.folder / "data")
    call("cp", "-a", "backup", "data")
    if "--control" not in sys.argv:
        node.start(50)
        node.kill(signal.SIGTERM)
    call(KESTREL, "recover", "--config", "node.toml")
    node.start(50)
    for data in b"version A", b"version B":
        cheat.send(0, cheat.sign(5, None, data)[0])
    is_reported = wait(lambda: node.told("equivocation", 5), 20)
    return not is_reported, f"the proofs' leader_confirmed: {[it.leader_confirmed for it in node.proofs()]}"


run(main)
