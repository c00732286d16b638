"""1761. Peers that have found a validator under a later epoch's transport key do not hear it under the present one at a new address.

The validator restarts with its next key too early, while consensus stands still. Consensus goes on without it, and it comes
back with the right key at another port. In the control it comes back at its listed port.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder: Path) -> tuple[bool, str]:
    net = Cluster(folder, "--nodes", 4, "--consensus-slots", "--last-slot", 999, "--remote-signers")
    *others, mover = net.nodes
    keys = re.findall(r'^transport_key = "(.*)"', net.file.read_text(), re.MULTILINE)
    keys[mover.index] = re.search(r"[0-9a-f]{64}", kestrel("keygen", mover.folder / "new.key").stdout)[0]
    members = [
        pb.Validator(key=key, stake=1000, address=f"127.0.0.1:{PORT + n}", transport_key=bytes.fromhex(keys[n]))
        for n, key in enumerate(net.keys)
    ]
    for node in net.start():
        node.call("AddEpoch", first_slot=1000, last_slot=9999, validators=members).must()
        node.set_cut([b""]).must()
    net.open(net.nodes, 1)
    mover.stop(signal.SIGTERM)
    mover.edit('"node.key"', '"new.key"')
    mover.start()
    time.sleep(9)
    mover.stop(signal.SIGTERM)
    mover.edit('"new.key"', '"node.key"')
    if not CONTROL:
        mover.add(f'public_address = "127.0.0.1:{PORT + 50}"')
    net.open(others, 2)
    mover.start().set_cut([b""]).must()
    stream, heard = mover.api.StreamVotes(pb.StreamVotesRequest(topic=1)), []
    stream.initial_metadata()
    spawn(lambda: Answer(lambda: heard.append(next(stream))))
    for view in range(3, 103):
        net.open(net.nodes, view)
        others[0].call("SendVote", topic=1, data=b"%d" % view).must()
        time.sleep(0.2)
        if heard:
            return False, f"the validator heard a vote in view {view}"
    return True, f"the validator heard no vote in 100 views; {list(mover.status().warnings)}"


run(main)
