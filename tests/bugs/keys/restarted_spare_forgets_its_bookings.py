"""2200: under consensus, a keeper that runs on its spare is restarted, with all its files. It must not book a slot again.

The leader is wiped and given a false floor meanwhile, and gets no blocks. The control's keeper runs on its first host.
"""

import shutil
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1, options=["--consensus-slots"])
    leader, first, spare = net.hosts
    net.book()
    net.make_spare(spare, validator=1)
    keeper = first if rig.CONTROL else spare
    rig.nft(f"table inet t {{ chain c {{ type filter hook input priority 0; udp dport {leader.port} udp length > 700 drop; }}; }}")
    rig.start_unaware(leader, keeper)
    if keeper is spare:
        spare.cli("take-over")
    slot = rig.until(lambda: next((it for it in range(2, 40, 2) if net.race([leader], [it])[it]), None), "a block")
    for host in leader, keeper:
        host.stop()
    shutil.rmtree(leader.folder / "data")
    leader.cli("format")
    rig.start_unaware(leader, keeper)
    # Until the two have found each other, the slot is merely unanswered.
    net.open_slot(slot)
    answer = rig.until(lambda: (it := leader.publish(slot, None, b"other")) and "in time" not in str(it[1]) and it, "the keeper's answer")
    assert answer[0] == "OK" or "booked it for another process" in answer[1], answer
    return answer[0] == "OK", f"the second block of slot {slot}: {answer}; the keeper's files: {len([*keeper.folder.glob('*.terms/*.bookings')])}"


rig.main(trial)
