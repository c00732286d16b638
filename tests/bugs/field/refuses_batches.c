// Preloaded into a node. Each GSO batch is refused, as by a route that is too narrow for it, and lone datagrams pass.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_batch(struct msghdr *message) {
    for (struct cmsghdr *it = CMSG_FIRSTHDR(message); it; it = CMSG_NXTHDR(message, it))
        if (it->cmsg_level == SOL_UDP && it->cmsg_type == UDP_SEGMENT) return 1;
    return 0;
}

int sendmmsg(int socket, struct mmsghdr *messages, unsigned count, int flags) {
    unsigned lone = 0;
    while (lone < count && !is_batch(&messages[lone].msg_hdr)) lone++;
    if (count && !lone) return errno = EINVAL, -1;
    return syscall(SYS_sendmmsg, socket, messages, lone, flags);
}
