"""1200. A node whose validator file has one zero too many in its own stake never says OTHER_EPOCH, although every peer differs.

It draws other leaders than its three peers. With --epoch the mistake is in an epoch that its client adds.
With --listed the leaders are listed, and it stays ready. In the control the zero is in a peer's stake.
"""

import os
import sys
import time
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
from rig import CONTROL, PORT, Cluster, kinds, pb, run


def main(folder: Path) -> tuple[bool, str]:
    net = Cluster(folder, "--nodes", 4)
    odd, *sound = net.nodes
    mistyped = int(CONTROL)
    if "--listed" in sys.argv:
        net.file.write_text(f"leaders = {[key.hex() for key in net.keys]}\n" + net.file.read_text())
    if "--epoch" in sys.argv:
        net.file.write_text("last_slot = 4\n" + net.file.read_text())
    else:
        entry = net.file.read_text().split("[[validator]]")[1 + mistyped]
        net.own_validator_file(odd, entry, entry.replace("stake = 1000", "stake = 10000"))
    for node in net.start():
        node.set_cut([b""]).must()
        node.call("AllowSigningFrom", slot=0).must()
        members = [pb.Validator(key=key, stake=10000 if (node, n) == (odd, mistyped) else 1000, address=f"127.0.0.1:{PORT + n}")
                   for n, key in enumerate(net.keys)]
        if "--epoch" in sys.argv:
            node.call("AddEpoch", first_slot=5, last_slot=100_000, validators=members).must()
    events, root, final, states = odd.events(), b"", set(), []
    for _ in range(55):
        net.wait_for_slot(slot := max(net.slot() + 1, 5))
        states.append(odd.status())
        for node in sound:
            if block := node.publish(slot, root, os.urandom(20_000)):
                root = block.value
                final.add(slot)
        time.sleep(0.1)
        for node in net.nodes if slot % 5 == 0 else []:
            node.set_cut([root])
    held = {it.info.block.slot for it in kinds(events, "complete")}
    print(f"it completed {len(held & final)} of {len(final)} final blocks; warnings: {list(states[-1].warnings)}")
    said = Counter("ready" if it.ready else pb.NotReady.Name(it.not_ready) for it in states[10:])
    return "NOT_READY_OTHER_EPOCH" not in said, f"from 4 s to 22 s the odd node said: {dict(said)}"


run(main)
