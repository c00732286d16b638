"""A transport forgets the epochs that a lagging lane has yet to use, and AddEpoch then says OK and does nothing.

Two lanes follow consensus, with an epoch at every height. Lane 0 stalls at height 3 while lane 1 goes on to 100. Lane 0 then goes on with height 4.

    --control   lane 1 goes only to 50
    --full      full nodes
    --swap      the last lane is the one that lags
"""
import sys
import time

from rig import *


def main():
    full = "--full" in sys.argv
    slow, fast = (1, 0) if "--swap" in sys.argv else (0, 1)
    nodes = cluster("--nodes", 3, "--lanes", 2, "--consensus-slots", "--max-block-bytes", "1MB", *([] if full else ["--no-ledger"]))
    for file in FOLDER.rglob("validators.toml"):
        file.write_text("last_slot = 0\n" + "".join(l for l in file.read_text().splitlines(True) if not l.startswith("last_slot")))
    for node in nodes:
        node.start().allow_signing(0)
    tips = [None, None]
    epoch = lambda h: pb.Epoch(first_slot=h, last_slot=h, validators=[n.entry(1000 + h) for n in nodes])
    def step(h, lane):
        for n in nodes:
            n.call("AddEpoch", epoch(h))
            n.open_slot(h, nodes[lane], lane)
        tips[lane] = nodes[lane].publish(h, tips[lane], b"x" * 100, lane)
        for n in nodes if full else []:
            n.set_cut(tips)
    for h in range(1, 51 if CONTROL else 101):
        if h <= 3: step(h, slow)
        step(h, fast)
        time.sleep(0.03)
    time.sleep(6)
    step(h + 1, fast)
    time.sleep(2)
    print("AddEpoch(4):", outcome(lambda: nodes[0].call("AddEpoch", epoch(4)))[0], "; first epochs:", nodes[0].status().epochs[:3])
    got = outcome(lambda: step(4, slow))
    print("height 4 of the lagging lane:", got)
    if got[0] != "OK":
        return "AddEpoch said OK, and the lagging lane cannot open its next slot for want of that epoch"
run(main)
