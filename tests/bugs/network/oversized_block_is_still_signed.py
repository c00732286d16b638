"""1204. Bug 832 stays for a leader that is the only member with stake: a block that cannot leave in time is signed.

Links of 50 Mbit/s are truly declared, and 3.5 MB are handed over before the slot. In the control all seven have stake.
"""

from wanlab import CONTROL, Lab, main


def test() -> tuple[bool, str]:
    lab = Lab(7, unstaked=0 if CONTROL else 6, declared=[50] * 7)
    lab.link(range(7), 50)
    (block,) = lab.start().run(1, lambda it: None if it.k else 3_500_000, after=-0.5).blocks
    return (block.error or "").startswith("FAILED_PRECONDITION"), f"Publish gave {block.error or 'OK'}"


main(test)
