// Delays each look-up of a path in the archive by 5 ms, as a network file system would. An unmount
// then often comes between two steps of one write.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>

static void delay(const char *path) {
    if (strstr(path, "/archive") && !strstr(path, "/data/archive")) usleep(5000);
}

int open64(const char *path, int flags, unsigned mode) {
    delay(path);
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}

int mkdir(const char *path, unsigned mode) {
    delay(path);
    return ((int (*)(const char *, unsigned))dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}
