"""1325. A subscriber that resumes from a cut gets a silent gap in a lane in which it had seen no root yet.

It saw one root in lane 0. Its node is wiped, and joins late at a cut in which only lane 1 has moved.
With --control it had also seen the first root of lane 1, and is told OUT_OF_RANGE.
"""

import shutil
import time

from rig import CONTROL, cluster, cut, outcome, pb, run


def main():
    leader, node = cluster("--nodes", 2, "--lanes", 2, "--consensus-slots")
    leader.start().allow_signing(0)
    tips = [None, None]

    def grow(slot, lane):
        leader.open_slot(slot, leader, lane)
        tips[lane] = leader.publish(slot, tips[lane], b"block", lane)
        leader.set_cut(tips)

    def set_root(*options):
        node.cli("set-root", *options, *(it.id.hex() if it else "none" for it in tips)).check_returncode()

    grow(1, 0)
    if CONTROL:
        grow(2, 1)
    node.start()
    set_root()
    seen = cut(tips)

    node.stop()
    for slot in range(3, 21):
        grow(slot, 1)
    time.sleep(5)
    shutil.rmtree(node.folder / "data")
    node.cli("format").check_returncode()
    node.start()
    set_root("--start")
    assert node.status(1).start.slot > 3

    events = []
    stream = node.call("Subscribe", pb.SubscribeRequest(from_cut=seen), 3)
    code, _ = outcome(lambda: [events.append(it) for it in stream])
    roots = [it.rooted.slot for it in events if it.HasField("rooted") and it.lane == 1]
    print(f"the roots of lane 1 were {roots}, and the stream ended with {code}")
    assert roots or code == "OUT_OF_RANGE"
    if roots and 3 not in roots:
        return f"the roots of slots 3 to {roots[0] - 1} were left out, with no error"


run(main)
