"""One slot that was signed under a fast clock keeps both hosts from leading after the next takeover.

Host A runs with its clock a day ahead (a preloaded library), and signs one slot. It restarts with the right clock, and leads
again. A later, regular handover to B says that B is the validator. B must then lead, or A after failing back.
With --control, A signs nothing while its clock is wrong.
"""

from keysrig import *

SOURCE = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += 86400;
    return result;
}"""


def lead(net, host):
    slot = net.next_slot_of(0) + 2
    time.sleep(net.start_of(slot) - time.time())
    return host.publish(slot, None, os.urandom(100))[0]


def trial(folder):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "clock.so", "-xc", "-"], input=SOURCE, text=True, check=True)
    net = Net(folder, 2, followers=1, options=["--slot-ms", 200])
    a, peer, b = net.hosts
    net.make_spare(b)
    os.environ["LD_PRELOAD"] = str(folder / "clock.so")
    a.start()
    peer.start()  # It books the slot, so its clock must be as wrong.
    del os.environ["LD_PRELOAD"]
    assert a.status().slot > 400_000
    if not CONTROL:
        time.sleep(4)
        a.cli("publish", net.file)
    a.stop()
    peer.stop()
    for host in net.hosts:
        host.start()
        host.cli("set-root", "--none")
    a.cli("allow-signing", max(net.slot() + 1, 0))
    time.sleep(4)
    assert lead(net, a) == "OK"
    done = b.cli("take-over", "--from", a.config, check=False)
    print("in slot", net.slot(), done.said)
    time.sleep(3)
    codes = [lead(net, b), lead(net, a)]
    if "OK" in codes:
        return False, f"the validator leads: {codes}"
    a.stop()
    net.prepare_failing_back(a, [peer])
    shutil.rmtree(a.folder / "data")
    a.cli("format")
    a.start()
    a.cli("set-root", "--none")
    print("back to A, on a new folder:", a.cli("take-over", "--from", b.config).said)
    return True, f"after the takeover B gets {codes[0]}, and after failing back A gets {lead(net, a)}"


main(trial)
