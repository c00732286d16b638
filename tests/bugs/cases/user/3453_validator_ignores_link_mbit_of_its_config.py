#!/usr/bin/env python3
"""No epoch declares a validator's link, and its config says `link_mbit = 20`. The manual says that this then counts.
So a message of 10 MB must take over 4 s, or the node must refuse the key or warn of it.

--control declares the same link in the validator file."""

import sys

sys.dont_write_bytecode = True
NEEDS_CHAIN = False
from rig import *

net = WORK / "net"
must("init", net, "--nodes", 2)
configs, file = [net / f"node-{nth}/node.toml" for nth in range(2)], net / "validators.toml"
if CONTROL:
    file.write_text(file.read_text().replace("link_mbit = 0", "link_mbit = 20", 1))
else:
    configs[0].write_text("link_mbit = 20\n" + configs[0].read_text())
nodes = [subprocess.Popen([KESTREL, "node", "--config", it], stderr=open(it.parent / "log", "w")) for it in configs]  # noqa: SIM115
log = lambda: (net / "node-0/log").read_text()
if until(lambda: nodes[0].poll() is not None, 1):
    end(0 if "link_mbit" in log() else 2, log())
for config in configs:
    must("set-root", "--config", config, "--none", "--wait", 20)
subprocess.Popen([KESTREL, "listen", "--config", configs[1], "--topic", "1"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
send = ["send", "--config", configs[0], "--topic", 1, "--to", must("keygen", "--show", net / "node-1/node.key"), "-"]
need(lambda: run(*send, stdin=b"hello")[0] == 0, 20, "a message arrive")
began = time.time()
must(*send, stdin=os.urandom(10_000_000))
mbit = 80 / (time.time() - began)
told = log() + run("status", "--config", configs[0])[1] + run("doctor", "--config", configs[0])[1]
say(f"the validator sent at {mbit:.0f} Mbit/s; the log, the status or the doctor name the key: {'link_mbit' in told}")
end(1, "the key is ignored in silence") if mbit > 30 and "link_mbit" not in told else end(0, "the link counts, or the operator is told")
