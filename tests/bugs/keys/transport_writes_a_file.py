"""1012: a node with `ledger = false` writes beside its key once a peer moves. In the control no peer moves."""

import time

import keysrig as rig


def trial(folder):
    net = rig.Net(folder, 2)
    node, mover = net.hosts
    node.drop("data_dir")
    node.put("ledger = false")
    if not rig.CONTROL:
        mover.put('public_address = "127.0.0.2:7501"')
    node.start()
    time.sleep(1)
    before = set(node.folder.rglob("*"))
    mover.start()
    time.sleep(4)
    made = sorted(str(it.relative_to(node.folder)) for it in set(node.folder.rglob("*")) - before)
    return bool(made), f"the transport has made {made}"


rig.main(trial)
