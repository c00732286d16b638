"""86. A full disk keeps no witness, so after a restart a second version is not reported.

With --control the disk has room.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(2, schedule="consensus")
    cheat, node = net.nodes
    cheat.top = "ledger = false"
    net.start()
    [it.call("OpenSlot", slot=1, leader=cheat.key).must() for it in net.nodes]
    pieces, events = node.stream("StreamBytes"), node.stream("Subscribe")
    CONTROL or node.fill_disk()

    def parts():
        yield pb.PublishRequest(begin=pb.PublishRequest.Begin(slot=1))
        yield pb.PublishRequest(data=os.urandom(140_000))
        time.sleep(60)
    call = cheat.api.Publish.future(parts())
    must(lambda: pieces.items or events.of("evidence_unsaved") or events.of("disk_fault"), "the first set")
    cheat.kill(), call.cancel()
    time.sleep(3), node.kill(signal.SIGTERM), CONTROL or node.make_room()
    node.start().set_cut([b""]).must()
    net.start([cheat])
    node.call("AwaitBlock", id=net.lead(cheat, 1, data=b"second version")).must()
    proofs = until(lambda: node.read("ListProofs").must(), 6)
    return not proofs, f"the node got a set of one version and all of another, and has {len(proofs)} proofs"


run(main)
