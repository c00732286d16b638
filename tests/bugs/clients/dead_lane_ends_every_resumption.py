"""1020. Once a dead lane has had 8,192 missing slots, no subscriber can resume from a cut, not even from the node's present one.

Slots follow consensus in 16 lanes, and are numbered with gaps, as `height * 16 + round` is. The leader of lane 1 dies.

    --control   the slots have no gaps
"""

import time

from rig import CONTROL, cluster, cut, outcome, pb, run


def main():
    node, other = cluster("--nodes", 2, "--lanes", 16, "--consensus-slots", "--max-block-bytes", 10_000)
    for it in node, other:
        it.start().allow_signing(0)
    tips, step = [None] * 16, 1 if CONTROL else 16

    def grow(slot, lane, leader):
        node.open_slot(slot, leader, lane), leader.open_slot(slot, leader, lane)
        tips[lane] = leader.publish(slot, tips[lane], b"block", lane)
        node.call("AwaitBlock", pb.AwaitBlockRequest(id=tips[lane].id))
        assert node.set_cut(tips)

    grow(step, 1, other)
    other.stop()
    for height in range(2, 8400):
        node.open_slot(height * step, other, 1)
        if height % 100 == 0:
            grow(height * step, 0, node)
        time.sleep(0.003)
    time.sleep(5)
    seen = cut(tips)
    grow(8400 * step, 0, node)
    stream = node.call("Subscribe", pb.SubscribeRequest(from_cut=seen), 30)
    code, result = outcome(lambda: any(event.rooted.id == tips[0].id for event in stream))
    print(code, result)
    if code != "OK":
        return f"a subscriber that is one block behind cannot resume from its cut: {code}"


run(main)
