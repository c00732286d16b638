"""3206. A node refuses a subscriber that has only 254 others beside it. The documented limit is 255 others.

With --control there are 254 subscribers in all.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    a, = Net(1).start()
    apis, count = [a.connect(), a.connect()], 254 if CONTROL else 255
    streams = [apis[n % 2].Subscribe(pb.SubscribeRequest(), timeout=20) for n in range(count)]
    refused = sum(Answer(lambda: next(it)).code == "RESOURCE_EXHAUSTED" for it in streams)  # noqa: B023
    return refused, f"{refused} of {count} subscribers were refused"


run(main)
