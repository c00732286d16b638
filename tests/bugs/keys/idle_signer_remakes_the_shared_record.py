"""1342: a lost shared record is made again from the record of a signer that has not signed the latest slots.

A key has two signers, each with a --record, as the guide has it. In the control the shared record stays.
"""

import os
import shutil
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    def signs(record: str, slot: int) -> bool:
        host.start()
        host.start_signer(net.signing_key(0), folder / record)
        host.cli("set-root", "--none")
        host.cli("allow-signing", 0)  # The signer's promise holds "whatever the node asks".
        rig.until(lambda: host.signer.poll() is not None or not host.status().signer_down, "the signer")
        host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(net.keys[0])))
        code, reply = host.publish(slot, None, os.urandom(1000))
        print(f"{record} signer, slot {slot}:", code, reply.block.id.hex() if code == "OK" else reply)
        host.stop_signer()
        host.stop()
        return code == "OK"

    net = rig.Net(folder, 1, options=["--remote-signers", "--consensus-slots"])
    (host,) = net.hosts
    assert signs("first", 1)
    assert signs("second", 5)
    if not rig.CONTROL:
        (host.folder / "signing.key.slots" / net.keys[0] / net.cluster).unlink()
    shutil.rmtree(host.folder / "data")
    host.cli("format")
    twice = signs("first", 5)
    return twice, "slot 5 was signed twice" if twice else "slot 5 was signed once"


rig.main(trial)
