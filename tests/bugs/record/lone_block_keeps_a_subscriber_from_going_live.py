"""1021. One block that never became final, in a lane that is otherwise dead, keeps a resumed subscriber from going live.

This is bug 813, but the dead lane's leader was up for one slot. The control leaves that block out.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 5, "--lanes", 5, "--slots-per-leader", 0, "--slot-ms", 50, "--max-block-bytes", 10_000)
    net.genesis -= 8 * 3600
    net.file.write_text(re.sub(r"genesis_unix_ms = \d+", f"genesis_unix_ms = {round(net.genesis * 1e3)}", net.file.read_text()))
    nodes, cut = net.start(), [b""] * 5

    def lead(lane):
        while True:
            net.wait_for_slot(slot := net.slot() + 1)
            cut[lane] = nodes[lane].publish(slot, cut[lane], b"block", lane).value or cut[lane]
            nodes[lane].set_cut(list(cut))

    for lane in range(4):
        spawn(lead, lane)
    time.sleep(2)
    if not CONTROL:
        must(lambda: nodes[4].publish(net.slot() + 1, b"", b"block", 4), "the lone block")
    time.sleep(12)
    seen, end, cut_off, is_live = [it.root.id for it in nodes[0].status().lanes], time.time() + 130, 0, False

    def follow():
        nonlocal is_live
        for event in nodes[0].api.Subscribe(pb.SubscribeRequest(from_cut=pb.Cut(tips=seen)), end - time.time()):
            counts[event.replayed] += 1
            if event.HasField("rooted"):
                seen[event.lane] = event.rooted.id
                if is_live := time.time() - event.unix_nanos / 1e9 < 3 and not event.replayed:
                    return

    while time.time() < end and cut_off < 3 and not is_live:
        counts, began = [0, 0], time.time()
        answer = Answer(follow)
        cut_off += answer.code == "RESOURCE_EXHAUSTED"
        print(f"{counts[1]} replayed and {counts[0]} live events in {time.time() - began:.0f} s: {answer}")
    return not is_live, f"the subscriber was cut off {cut_off} times, and {'then' if is_live else 'never'} had a live root within 3 s"


run(main)
