"""1052. A transport delivers a removed validator's votes long after the 60 s for which a leaver is heard.

Three transports follow consensus in two lanes. Slots are `height << 16 | round`. An epoch removes one validator from height 10 on.

    (default)     a member restarts after 70 s, and is given its epoch and its open slots again
    --dead-lane   nobody restarts, but lane 1 is stuck at height 5, and its engine opens a new round every second
    --control     neither
"""

import sys
import time

from rig import CONTROL, background, cluster, outcome, pb, run

DEAD_LANE = "--dead-lane" in sys.argv and not CONTROL
RESTART = not DEAD_LANE and not CONTROL


def main() -> str | None:
    nodes = cluster("--nodes", 3, "--lanes", 2, "--consensus-slots", "--no-ledger", "--last-slot", (10 << 16) - 1)
    *members, leaver = (node.start() for node in nodes)
    entries = [it.entry() for it in members]
    epochs = [pb.Epoch(first_slot=h << 16, last_slot=(h + 10 << 16) - 1, validators=entries) for h in range(10, 200, 10)]
    heard: list[float] = []

    def set_up() -> None:
        for node in members:
            for epoch in epochs:
                node.call("AddEpoch", epoch)

    def listen() -> None:
        votes = members[0].open("StreamVotes", pb.StreamVotesRequest())
        background(outcome, lambda: heard.extend(time.monotonic() for it in votes if it.sender == leaver.key))

    set_up()
    left_at = 0.0
    for height in range(1, 105):
        restarts = RESTART and height == 80
        if restarts:
            members[0].stop()
            members[0].start()
            set_up()
        for node in members:
            node.open_slot(height << 16, members[0], 0)
            node.open_slot(5 << 16 | height if DEAD_LANE else height << 16, members[1], 1)
        if height == 1 or restarts:
            listen()
        if height == 10:
            left_at = time.monotonic()
        leaver.call("SendVote", pb.SendVoteRequest(data=b"vote"))
        time.sleep(1)

    last = heard[-1] - left_at
    assert members[0].status().validators == 2
    print(f"the leaver's last vote was delivered {last:.0f} s after it had left")
    return f"a validator's votes are delivered {last:.0f} s and nine epochs after its removal" if last > 70 else None


run(main)
