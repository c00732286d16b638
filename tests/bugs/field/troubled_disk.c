// Preloaded into a node. Each sync takes as many ms longer as the file $SYNC_DELAY has bytes, which may change meanwhile.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_disk(void) {
    struct stat delay;
    for (long ms = 0; !stat(getenv("SYNC_DELAY"), &delay) && ms < delay.st_size; ms += 5) usleep(5000);
}

int fdatasync(int file) { return wait_for_disk(), syscall(SYS_fdatasync, file); }
int fsync(int file) { return wait_for_disk(), syscall(SYS_fsync, file); }
