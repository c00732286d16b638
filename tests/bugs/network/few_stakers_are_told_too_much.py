"""1202. If few members have stake, the capacity that clients are told leaves out the copies that those must send.

One of seven members has stake (two with --two), and links of 50 Mbit/s are truly declared. Blocks keep to 60% of the
figure. In the control all have stake.
"""

import sys

from wanlab import CONTROL, Lab, main


def test() -> tuple[bool, str]:
    lab = Lab(7, unstaked=0 if CONTROL else 6 - ("--two" in sys.argv), declared=[50] * 7)
    lab.link(range(7), 50)
    told = lab.start().status(0).capacity_bytes_per_second
    result = lab.run(8, int(0.6 * told * lab.slot_s))
    lab.show(result, most=2)
    bad = len(result.refused) + result.late_blocks
    return bad > len(result.blocks) / 2, f"told {told} bytes a second; {bad} of {len(result.blocks)} blocks failed or were late"


main(test)
