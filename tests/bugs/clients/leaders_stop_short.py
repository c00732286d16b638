"""GetLeaders stops short at a slot whose lane is empty, which the .proto defines as "no epoch known to the node governs it".

Three lanes. Slots 0-99 and 200-299 have three validators, and slots 100-199 two.

    --control   all three epochs have three validators
"""
from rig import *


def main():
    nodes = cluster("--nodes", 3, "--lanes", 3)
    for file in FOLDER.rglob("validators.toml"):
        file.write_text("last_slot = 99\n" + "".join(l for l in file.read_text().splitlines(True) if not l.startswith("last_slot")))
    a, *_ = [n.start() for n in nodes]
    for first, members in (100, nodes if CONTROL else nodes[:2]), (200, nodes):
        a.call("AddEpoch", pb.Epoch(first_slot=first, last_slot=first + 99, validators=[n.entry() for n in members]))
    counts = [len(a.call("GetLeaders", pb.GetLeadersRequest(first_slot=0, count=300, lane=lane)).leaders) for lane in range(3)]
    print("entries for slots 0-299, by lane:", counts)
    if counts != [300] * 3:
        return "the list ends within the known epochs, and hides the leaders of slots 200-299"
run(main)
