/* Preloaded into a node. Its syncs wait while the file "syncs-hang" exists in its working
 * directory, and fail while "syncs-fail" does. */
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_unless_stopped(long call, int file) {
    while (access("syncs-hang", F_OK) == 0) usleep(5000);
    if (access("syncs-fail", F_OK) == 0) return errno = EIO, -1;
    return syscall(call, file);
}

int fsync(int file) { return sync_unless_stopped(SYS_fsync, file); }
int fdatasync(int file) { return sync_unless_stopped(SYS_fdatasync, file); }
