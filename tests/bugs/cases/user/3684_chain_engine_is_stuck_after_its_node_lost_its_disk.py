"""A validator of the example chain whose node has lost its disk seems to recover, but its engine's next restart is final.

It uses the rig of cases/user. The node gets an empty data folder while the engine runs, and both catch up. The peers
have every block. Then the engine is restarted, and must catch up again. In the control the node keeps its folder."""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from rig import CONTROL, Chain, end, must, need, say

chain = Chain(rpc=0, per_snapshot=400, slot_ms=150)
host = chain.hosts[3]
for it in chain.hosts:
    it.start()
need(lambda: chain.reach(20, seconds=0), 40, "the chain grow")
host.stop(parts=["node"])
if not CONTROL:
    shutil.rmtree(host.dir / "data")
    must("format", "--config", host.config)
host.start_node()
if not chain.reach(chain.top() + 20, [host], 20):
    chain.report()
    end(2, "it did not catch up the first time")
host.stop(parts=["engine"])
began, host.height = time.time(), 0
host.start_engine()
is_back = chain.reach(chain.top() + 5, [host], 20)
say("heights", chain.heights())
chain.report(began)
end(0, "it caught up") if is_back else end(1, "the restarted engine executes nothing")
