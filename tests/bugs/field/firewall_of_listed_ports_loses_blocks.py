"""A validator with several shards is behind a firewall that admits only listed ports. Right: it gets every block in the end."""

import time

from firewalled import stream_through_the_firewall
from hostlab import finish

_, walled, blocks = stream_through_the_firewall()
end = time.time() + 20
while (lost := {name for name, _ in blocks} - set(walled.completed())) and time.time() < end:
    time.sleep(0.2)
finish(not lost, f"it lacks {len(lost)} of {len(blocks)} blocks")
