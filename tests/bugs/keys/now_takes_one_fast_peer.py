"""942: `allow-signing --now` at a node whose clock is right takes the time of one fast peer, if one of four validators is down. The control has no fast clock."""
import os
import subprocess
import time

import keysrig as rig

SOURCE = """#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t id, struct timespec *t) { int r = syscall(SYS_clock_gettime, id, t); if (id == CLOCK_REALTIME) t->tv_sec += 1800; return r; }
"""


def trial(folder):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "fast.so", "-xc", "-"], input=SOURCE, text=True, check=True)
    net = rig.Net(folder, 4)
    a, fast = net.hosts[:2]
    for host in net.hosts[:3]:  # The fourth is down.
        os.environ["LD_PRELOAD"] = str(folder / "fast.so") if host is fast and not rig.CONTROL else ""
        host.start()
    for turn in range(10):
        time.sleep(0.5)
        a.stop()
        a.start()
        time.sleep(0.5)
        a.cli("set-root", "--none")
        said = a.cli("allow-signing", "--now").said
        print(f"slot {net.slot()}: {said}")
        if (ahead := a.status().signing_floor - net.slot()) > 10:
            print(a.publish(net.next_slot_of(0), None, b"block"))
            return True, f"at restart {turn + 1}, the floor is {ahead} slots ahead"
    return False, "every floor was right"


rig.main(trial)
