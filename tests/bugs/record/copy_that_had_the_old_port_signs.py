"""1205. If slots follow consensus, a second copy signs beside the first although its listed port is taken (around 1101).

An epoch has moved the validator, so a copy on an empty disk starts on the first port. Its engine opens slot 0 before
it catches up. In the control it does not.
"""

import re
import shutil
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import CONTROL, PORT, Cluster, pb, run


def main(folder: Path) -> tuple[bool, str]:
    net = Cluster(folder, "--nodes", 3, "--consensus-slots")
    net.file.write_text("last_slot = 9\n" + re.sub(r"(?m)^last_slot.*", "", net.file.read_text()))
    first, peer, copy = net.nodes
    shutil.copy(first.folder / "node.key", copy.folder)
    copy.wipe()
    ports = [PORT + 10, PORT + 1]
    members = [pb.Validator(key=key, stake=1000, address=f"127.0.0.1:{port}") for key, port in zip(net.keys, ports, strict=False)]
    for node in net.nodes:
        node.start().set_cut([b""]).must()
        if not (CONTROL and node is copy):
            net.open([node], 0)
        time.sleep(0.3)
        node.call("AddEpoch", first_slot=10, last_slot=999, validators=members).must()
        net.open([node], 10)
        node.call("AllowSigningFrom", slot=11).must()
        time.sleep(7)
    net.open(net.nodes, 11)
    warnings = list(copy.status().warnings)
    answers = [node.publish(11, b"", bytes([node.index])) for node in (copy, first)]
    time.sleep(2)
    return all(answers), f"the copy and the first: {answers}; the peer has {len(peer.proofs())} proofs; the copy warned: {warnings}"


run(main)
