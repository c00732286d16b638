"""A wall clock that is off, for one process."""
import os
import subprocess

SOURCE = """#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t id, struct timespec *t) { int r = syscall(SYS_clock_gettime, id, t); if (id == CLOCK_REALTIME) t->tv_sec += OFF; return r; }
"""


def start(host, seconds):
    library = host.folder / f"clock{seconds}.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DOFF={seconds}", "-o", library, "-xc", "-"], input=SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    host.start()
    del os.environ["LD_PRELOAD"]
