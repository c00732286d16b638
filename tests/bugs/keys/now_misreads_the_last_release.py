"""1072: in a rolling upgrade, `allow-signing --now` takes the old peers' monotonic time for their wall clocks.

The peers run LAST_KESTREL. They started with clocks half an hour fast, which were then set right, as the guide allows.
In the control they run the new release.
"""

import os
import subprocess
import time
from pathlib import Path

import keysrig as rig

SOURCE = """#include <time.h>
#include <unistd.h>
#include <errno.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    int r = syscall(SYS_clock_gettime, id, t), e = errno;
    if (id == CLOCK_REALTIME && access(MARK, F_OK)) t->tv_sec += 1800;
    errno = e;
    return r;
}
"""


def trial(folder: Path) -> tuple[bool, str]:
    library, mark = folder / "fast.so", folder / "clock-is-right"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DMARK="{mark}"', "-o", library, "-xc", "-"], input=SOURCE, text=True, check=True)
    new = rig.KESTREL
    rig.KESTREL = new if rig.CONTROL else os.path.abspath(os.environ["LAST_KESTREL"])
    net = rig.Net(folder, 3)
    node, *peers = net.hosts
    node.start()
    os.environ["LD_PRELOAD"] = str(library)
    for peer in peers:
        peer.start()
    del os.environ["LD_PRELOAD"]
    mark.touch()
    time.sleep(3)
    assert all("the wall clock stepped" in peer.log() for peer in peers)
    node.stop()
    rig.KESTREL = new
    node.start()
    node.cli("set-root", "--none")
    said = node.cli("allow-signing", "--now", check=False).said
    print(f"slot {net.slot()}:", said)
    if "give the slot" in said:
        node.cli("allow-signing", net.slot() + 1)
    time.sleep(1)
    code, _ = node.publish(net.next_slot_of(0), None, b"block")
    return code != "OK", f"the floor is {node.status().signing_floor - net.slot()} slots ahead, and Publish gives {code}"


rig.main(trial)
