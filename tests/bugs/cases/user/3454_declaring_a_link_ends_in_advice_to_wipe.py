#!/usr/bin/env python3
"""An operator takes the changelog's step "Declare each validator's link_mbit" in its own validator file, and restarts.
The set is fixed. If the node is then not ready, its advice must name the cure, which is to put the file back.

--control changes the files of all nodes at once."""

import sys

sys.dont_write_bytecode = True
NEEDS_CHAIN = False
from rig import *

net = WORK / "net"
must("init", net, "--nodes", 4, "--slot-ms", 100)
shared, configs, nodes = (net / "validators.toml").read_text(), [net / f"node-{nth}/node.toml" for nth in range(4)], {}
for config in configs:
    config.write_text(config.read_text().replace("../validators.toml", "validators.toml"))


def restart(numbers, text, root):
    for nth in numbers:
        if nth in nodes:
            nodes[nth].terminate()
            nodes[nth].wait()
    for nth in numbers:
        (configs[nth].parent / "validators.toml").write_text(text)
        nodes[nth] = subprocess.Popen([KESTREL, "node", "--config", configs[nth]], stderr=subprocess.DEVNULL)
    for nth in numbers:
        need(lambda: run("set-root", "--config", configs[nth], root)[0] == 0, 20, "a root taken")  # noqa: B023


def state():
    time.sleep(4)
    return run("status", "--config", configs[0])[1].splitlines()[0]


restart(range(4), shared, "--none")
block = re.search(r"(?m)^\d+/\w{64}$", must("publish", "--config", configs[1], "-", stdin=b"hello"))[0]
for config in configs:
    must("set-root", "--config", config, "--wait", 20, block)
restart(range(4) if CONTROL else [0], shared.replace("link_mbit = 0", "link_mbit = 1000", 1), block)
say(advice := state())
if "not ready" not in advice:
    end(0, "the node is ready")
restart([0], shared, block)
if "not ready" in state():
    end(2, "putting the file back does not help")
say("with the old file and the same folder, it is ready again")
names_cure = re.search(r"(correct|restore|replace|put back) the (validator )?file", advice)
end(1, "it was told to wait for an epoch that never comes, or to wipe its folder") if "new folder" in advice and not names_cure else end(0, "the advice names the cure")
