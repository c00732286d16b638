/* Preloaded into a node. Before each write to a file, it appends the offset, the length and the old
 * bytes to "unsynced/INODE" in the working directory, and a good sync removes that note. A trial
 * can then take back any part of what a power cut could have lost. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static char *note_of(int file, char path[static 40]) {
    struct stat status;
    fstat(file, &status);
    sprintf(path, "unsynced/%lu", status.st_ino);
    return path;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    char path[40];
    int64_t head[2] = {offset, length};
    /* Direct I/O needs the alignment. */
    void *old = memset(aligned_alloc(4096, (length / 4096 + 1) * 4096), 0, length);
    if (pread64(file, old, length, offset) < 0) abort();
    int note = open(note_of(file, path), O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (writev(note, (struct iovec[]){{head, sizeof head}, {old, length}}, 2) < 0) abort();
    close(note);
    free(old);
    return NEXT(pwrite64)(file, bytes, length, offset);
}

/* A sync takes as long as on a slow disk, so that many kills fall into one. */
static int sync_with(int (*sync)(int), int file) {
    char path[40];
    usleep(4000);
    int result = sync(file);
    if (result == 0) unlink(note_of(file, path));
    return result;
}

int fsync(int file) { return sync_with(NEXT(fsync), file); }
int fdatasync(int file) { return sync_with(NEXT(fdatasync), file); }
