"""1201: `take-over --from --force` stops the validator before it refuses a mistyped floor. The control leaves out --from."""

import time
from pathlib import Path

import keysrig as rig


def trial(folder: Path) -> tuple[bool, str]:
    net = rig.Net(folder, 2, followers=1)
    a, peer, b = net.hosts
    net.make_spare(b)
    for host in net.hosts:
        host.start()
    rig.Engine(net, {a: 0, peer: 1, b: 0}, [peer])
    time.sleep(2)
    done = b.cli("take-over", *([] if rig.CONTROL else ["--from", a.config]), "--force", "--floor", 1_000_000, check=False)
    print(done.said)
    assert done.returncode
    standing_by = [host.status().stands_by for host in (a, b)]
    return all(standing_by), f"after the refusal, the old host and the spare stand by: {standing_by}"


rig.main(trial)
