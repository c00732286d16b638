"""949: at a validator with all the stake, `allow-signing --now` under a slow clock has a slot signed twice. The control has three validators."""
import re
import shutil
import time

import clocks
import keysrig as rig

ALONE = not rig.CONTROL


def trial(folder):
    net = rig.Net(folder, 1, followers=1) if ALONE else rig.Net(folder, 3)
    a, *peers = net.hosts
    a.start()
    for peer in peers:
        peer.start()
    time.sleep(6)
    slot = net.next_slot_of(0)
    assert a.publish(slot, None, b"one")[0] == "OK"
    time.sleep(0.3)
    a.stop()
    shutil.rmtree(a.folder / re.search(r'data_dir = "(.*)"', a.config.read_text())[1])
    a.cli("format")
    clocks.start(a, -4)
    a.cli("set-root", "--none")
    print(f"signed {slot};", a.cli("allow-signing", "--now", check=False).said)
    rig.until(lambda: a.status().slot >= slot, "the slot")
    code, _ = a.publish(slot, None, b"two")
    proofs = rig.until(lambda: peers[0].told("equivocation"), None, 4)
    return code == "OK", f"the second Publish of slot {slot}: {code}; a peer has {len(proofs)} proofs"


rig.main(trial)
