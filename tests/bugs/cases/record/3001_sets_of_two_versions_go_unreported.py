"""3001. A leader sends set 0 of one version and set 5 of another, and is never reported.

With --control the node gets set 0 of both.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(2, schedule="consensus")
    cheat, node = net.nodes
    cheat.top = "ledger = false"
    net.start([node]), node.call("OpenSlot", slot=1, leader=cheat.key).must()
    for hidden in 0, 0 if CONTROL else 5:
        net.start([cheat]), time.sleep(1), cheat.call("OpenSlot", slot=1, leader=cheat.key).must()
        sent = threading.Event()

        def parts():
            yield pb.PublishRequest(begin=pb.PublishRequest.Begin(slot=1))
            cut_off(node)
            yield pb.PublishRequest(data=os.urandom(131_072 * hidden + 1000))  # noqa: B023
            time.sleep(0.5), cut_off(), sh(f"nft add rule ip t c ip saddr {node.ip} drop")
            yield pb.PublishRequest(data=os.urandom(131_072))
            time.sleep(0.5), sent.set(), time.sleep(60)  # noqa: B023
        call = cheat.api.Publish.future(parts())
        sent.wait(10), cheat.kill(), call.cancel(), cut_off(), time.sleep(1)
    proofs = until(lambda: node.read("ListProofs").must(), 8)
    return not proofs, f"the node was sent a set of each version, and has {len(proofs)} proofs"


run(main)
