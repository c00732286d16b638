"""`kestrel set-root` says that a cut was refused, and exits with 1, although the node goes on to root it within the wait.

A node holds 6,000 unrooted blocks of lane 1, and is cut off before a block of lane 0. Its operator names that block, and takes
it back when the wait has ended. The operator then names it with lane 1's tip, and the cut is mended 3 s later.

    --control   the first try is left out
"""

import subprocess
import time

from rig import CONTROL, KESTREL, cluster, drop, run, until

BLOCKS = 6000


def main():
    holder, node = (it.start() for it in cluster("--nodes", 2, "--consensus-slots", "--lanes", 2))
    holder.allow_signing(0)
    tip = None
    for slot in range(1, BLOCKS + 1):
        holder.open_slot(slot, holder, 1), node.open_slot(slot, holder, 1)
        tip = holder.publish(slot, tip, b"block", 1, when_signed=slot % 50 > 0)
    until(lambda: node.status(1).tip == tip, 20, "the chain")
    drop("meta l4proto udp")
    holder.open_slot(BLOCKS + 1, holder, 0)
    lacking = holder.publish(BLOCKS + 1, None, b"block", 0)
    if not CONTROL:
        assert node.cli("set-root", lacking.id.hex(), "none", "--wait", 1).returncode == 1
        assert node.cli("set-root", "--none").returncode == 0

    command = [KESTREL, "set-root", "--config", node.config, lacking.id.hex(), tip.id.hex(), "--wait", "30"]
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    assert "asking its peers" in process.stderr.readline()
    time.sleep(3)
    drop()
    print(f"exit code {process.wait()}: {process.stderr.read().strip()}")
    until(lambda: [it.root for it in node.status().lanes] == [lacking, tip], 20, "the root")
    if process.returncode:
        return "the command reported a refusal of a cut that the node has rooted"
    print("cut off:", "kestrel_subscribers_cut_off_total 0" not in node.http("/metrics")[1])


run(main)
