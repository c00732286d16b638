"""Full nodes open a slot of a lane that lags by over 64 epochs, and then give it no verdict and report no equivocation in it.

Lane 0 stalls at height 3 while lane 1 goes on to 100. Lane 0's leader (an unchanged node, wiped and given a false floor) then signs height 4 twice.

    --control   lane 1 goes only to 50
"""
from rig import *


def main():
    cheat, *others = nodes = cluster("--nodes", 4, "--lanes", 2, "--consensus-slots", "--last-slot", 0, "--max-block-bytes", "1MB")
    for n in nodes:
        n.start().allow_signing(0)
    tips = [None, None]
    epoch = lambda h: pb.Epoch(first_slot=h, last_slot=h, validators=[n.entry(1000 + h) for n in nodes])
    for h in range(1, 51 if CONTROL else 101):
        for lane in (0, 1) if h <= 3 else (1,):
            for n in nodes:
                n.call("AddEpoch", epoch(h)), n.open_slot(h, nodes[lane], lane)
            tips[lane] = nodes[lane].publish(h, tips[lane], b"x", lane)
        for n in nodes:
            n.set_cut(tips)
    time.sleep(7)
    streams = [n.watch(lane=0) for n in others]
    for n in others:
        n.call("AddEpoch", epoch(4)), n.open_slot(4, cheat, 0)
    drop(f"udp dport {cheat.port}")
    for version in b"a", b"b":
        cheat.stop(), shutil.rmtree(cheat.folder / "data"), cheat.cli("format")
        cheat.start().allow_signing(0), cheat.call("AddEpoch", epoch(4)), cheat.open_slot(4, cheat, 0)
        cheat.publish(4, tips[0], version * 5000, 0)
    kinds = lambda: [[it.WhichOneof("kind") for it in list(events)] for events in streams]
    reported = until(lambda: all("equivocation" in it for it in kinds()), 15)
    print(kinds())
    if not reported:
        return "nodes that have opened the slot do not report its two versions"
run(main)
