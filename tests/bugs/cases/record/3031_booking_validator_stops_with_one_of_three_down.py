"""3031. Among three validators, one that books signs nothing while one other is down.

With --control none is down.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main():
    leader, _, other = Net(3, leaders=[0], row={"books_slots": True}).start()
    time.sleep(5), CONTROL or other.kill(), time.sleep(4)
    answer = leader.publish(leader.status().slot + 2)
    return not answer, f"Publish got {answer!r}"


run(main)
