"""1050. A transport that has fetched another key's block of a slot never delivers that of the slot's leader.

Four transports follow consensus. One validator signs a block out of turn, and a client fetches it by its id
before it opens the slot, to check its signer. The slot is then opened under its true leader, who publishes.
The reader loses its packets for 0.2 s of that. Random loss of 15% does the same to a few blocks in a hundred.

    --control   the block is signed and sent all the same, but is not fetched
    --full      full nodes, which void it
"""

import sys
import time

from rig import CONTROL, cluster, drop, pb, run


def main() -> str | None:
    nodes = cluster("--nodes", 4, "--consensus-slots", *([] if "--full" in sys.argv else ["--no-ledger"]))
    usurper, *honest = (node.start() for node in nodes)
    leader, reader, bystander = honest[:3]
    usurper.allow_signing(0)
    leader.allow_signing(0)
    streams = [reader.watch(), bystander.watch()]
    time.sleep(2)
    ids = set()
    for slot in range(1, 11):
        usurper.open_slot(slot, usurper)
        false = usurper.publish(slot, None, bytes(300_000), when_signed=True)
        if not CONTROL:
            list(reader.call("FetchBlock", pb.FetchBlockRequest(id=false.id)))
        for node in honest:
            node.open_slot(slot, leader)
        drop(f"udp dport {reader.port}")
        ids.add(leader.publish(slot, None, bytes(300_000)).id)
        time.sleep(0.2)
        drop()
        time.sleep(0.8)
    time.sleep(8)
    got, other = (len(ids & {event.verified.block.id for event in events}) for events in streams)
    print(f"of the leader's 10 blocks, the reader delivered {got}, and a bystander {other}")
    assert other == 10, "the machine is too busy"
    return f"{10 - got} blocks of an honest leader were never delivered" if got < 10 else None


run(main)
