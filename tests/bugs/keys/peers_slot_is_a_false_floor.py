"""1343: the guide's floor, "the slot after the one that a healthy peer's status shows", has a slot signed twice.

Slots follow consensus. A leader enters its view first, publishes, and loses its machine before the others have entered it.
The floor is then given by hand, as the guide now says. The leader must refuse that slot, and sign in its next turn.
With --old-advice, or if the guide gives it again, the floor is the one quoted above. In the control the peers have opened the slot too.
"""

import os
import re
import shutil
import signal
import sys
from pathlib import Path

import keysrig as rig

OLD_ADVICE = "| At any other time | `kestrel allow-signing SLOT`, with the slot after the one that a healthy peer's status shows."
ADVICE = "take the highest slot of a quorum, add as many as your consensus lets one validator run ahead of that, and give the next"
RUN_AHEAD = 1  # This script's consensus lets a leader open one slot more than a quorum has.


def guide(name: str) -> str:
    return " ".join(Path(f"docs/{name}.md").read_text().split())


def trial(folder: Path) -> tuple[bool, str]:
    def open_slot(slot: int, *hosts: rig.Host) -> None:
        for host in hosts:
            assert host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(net.keys[net.leader(slot)])))[0] == "OK"

    is_old = "--old-advice" in sys.argv or OLD_ADVICE in guide("operations")
    assert is_old or ADVICE in guide("integration"), "the guide's advice has changed, and this script must follow it"
    net = rig.Net(folder, 4, options=["--consensus-slots"])
    leader, *quorum = net.hosts
    for host in net.hosts:
        host.start()
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)
    open_slot(3, *net.hosts)
    open_slot(4, *(net.hosts if rig.CONTROL else [leader]))
    assert leader.publish(4, None, os.urandom(1000))[0] == "OK"
    leader.stop(signal.SIGKILL)
    shutil.rmtree(leader.folder / "data")
    leader.cli("format")
    # A leader that hears of its own block refuses the slot whatever its floor, which would hide a false one.
    rig.nft("table inet t { chain c { type filter hook input priority 0; udp dport 7500 drop; }; }")
    leader.start()
    leader.cli("set-root", "--none")
    highest = max(int(re.search(r"(?m)^slot +(\d+)", peer.cli("status").stdout)[1]) for peer in quorum)
    print("the quorum's highest slot:", highest)
    print(leader.cli("allow-signing", highest + (0 if is_old else RUN_AHEAD) + 1).said)
    open_slot(4, leader)
    code, reply = leader.publish(4, None, os.urandom(1000))
    print("slot 4 again:", code, reply.block.id.hex() if code == "OK" else reply)
    rig.nft("delete table inet t")
    open_slot(4, *quorum)
    proofs = rig.until(lambda: sum(len(peer.told("equivocation")) for peer in quorum), None, 3)
    twice = code == "OK" or bool(proofs)
    if not twice:
        open_slot(8, *net.hosts)
        later, reply = leader.publish(8, None, b"next turn")
        assert later == "OK", reply
        rig.until(lambda: all(peer.read(reply.block.id) == b"next turn" for peer in quorum), "the block of the leader's next turn")
    return twice, f"the second publish of slot 4 gave {code}; the peers have {proofs} proofs"


rig.main(trial)
