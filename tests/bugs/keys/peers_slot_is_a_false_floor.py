"""1343: the guide's floor, "the slot after the one that a healthy peer's status shows", has a slot signed twice.

Slots follow consensus. A leader enters its view first, publishes, and loses its machine before the others have entered it.
The floor is then given by hand, as the guide says. In the control the peer has opened the slot too.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

import keysrig as rig

ADVICE = "| At any other time | `kestrel allow-signing SLOT`, with the slot after the one that a healthy peer's status shows."


def trial(folder: Path) -> tuple[bool, str]:
    def open_slot(slot: int, *hosts: rig.Host) -> None:
        for host in hosts:
            assert host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(net.keys[net.leader(slot)])))[0] == "OK"

    if ADVICE not in Path("docs/operations.md").read_text():
        return False, "the guide no longer gives that floor for every schedule"
    net = rig.Net(folder, 2, options=["--consensus-slots"])
    leader, peer = net.hosts
    for host in net.hosts:
        host.start()
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)
    open_slot(3, leader, peer)
    root = peer.publish(3, None, b"root")[1].block.id
    for host in net.hosts:
        host.cli("set-root", "--last", root.hex())
    open_slot(4, *net.hosts[: 1 + rig.CONTROL])
    assert leader.publish(4, root, os.urandom(1000))[0] == "OK"
    leader.stop(signal.SIGKILL)
    shutil.rmtree(leader.folder / "data")
    leader.cli("format")
    leader.start()
    leader.cli("set-root", "--last", root.hex())
    time.sleep(3)
    status = peer.cli("status").stdout
    print("the peer:", status.splitlines()[0])
    print(leader.cli("allow-signing", int(re.search(r"(?m)^slot +(\d+)", status)[1]) + 1).said)
    open_slot(4, leader)
    code, _ = leader.publish(4, root, os.urandom(1000))
    open_slot(4, peer)
    proofs = rig.until(lambda: peer.told("equivocation"), None, 3)
    return code == "OK" or bool(proofs), f"the second publish of slot 4 gave {code}; the peer has {len(proofs)} proofs"


rig.main(trial)
