"""3000. A transport's Publish succeeds behind a short queue, the leader dies, and no peer ever gets the block.

With --control the link has no limit.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    net = Net(3, schedule="consensus", row={"link_mbit": 1000})
    for it in net.nodes:
        it.top = "ledger = false"
    leader, *peers = net.start()
    time.sleep(2)
    CONTROL or sh("tc qdisc add dev lo root tbf rate 100mbit burst 64k limit 64k")
    [it.call("OpenSlot", slot=1, leader=leader.key).must() for it in net.nodes]
    answer = leader.publish(1, data=os.urandom(1_000_000))
    leader.kill()
    CONTROL or sh("tc qdisc del dev lo root")
    holders = sum(bool(it.read("FetchBlock", 8, id=answer.value)) for it in peers) if answer else None
    return holders == 0, f"Publish got {answer!r}, and {holders} peers could get the block"


run(main)
