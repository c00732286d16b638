"""832. A streamed block without a size that outgrows the links is signed, fails, and spends its slot.

With --control the call gives the size.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(3, schedule="consensus", row={"link_mbit": 10})
    leader = net.start()[0]
    [it.call("OpenSlot", slot=1, leader=leader.key).must() for it in net.nodes]

    def parts():
        yield pb.PublishRequest(begin=pb.PublishRequest.Begin(slot=1, length=8_000_000 if CONTROL else None))
        for _ in range(40):
            yield pb.PublishRequest(data=os.urandom(200_000))
            time.sleep(0.02)
        yield pb.PublishRequest(finish=pb.Nothing())
    first = Answer(lambda: leader.api.Publish(parts(), timeout=30))
    assert not first
    leader.call("OpenSlot", slot=1, leader=leader.key).must()
    second = leader.publish(1)
    return not second or first.code == "FAILED_PRECONDITION", f"the large block got {first!r}; a small one then got {second!r}"


run(main)
