"""A validator with several shards is behind a firewall that admits only listed ports. Right: most blocks need no repair."""

import time

from firewalled import stream_through_the_firewall
from hostlab import finish

others, walled, blocks = stream_through_the_firewall()
time.sleep(3)


def pushed(node):
    done = node.completed()
    return sum(name in done and not done[name]["repaired"] for name, _ in blocks)


assert pushed(others[-1]) >= 0.75 * len(blocks), "the others needed repair too"
finish(pushed(walled) >= 0.75 * len(blocks), f"{pushed(walled)} of {len(blocks)} blocks came without repair")
