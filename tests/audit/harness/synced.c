/* Preloaded into a command. It prints the path of each file and directory that is synced. */
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) fprintf(stderr, "%s\n", path);
    return syscall(SYS_fsync, file);
}
