// A long wire: reads packets from the TUN device `wire`, and writes each back after a delay.
// Arguments: that delay in ms, and the chance that a packet from host 0 gets a wrong UDP checksum.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { TICKS = 8192, TICK_US = 250 };
struct packet { struct packet *next; int len; char bytes[]; };
static struct { struct packet *first, *last; } wheel[TICKS];

static long tick(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return (t.tv_sec * 1000000 + t.tv_nsec / 1000) / TICK_US;
}

int main(int count, char **args) {
    double delay = atof(args[1]), spoilt = atof(args[2]);
    struct ifreq request = { .ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI };
    int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(fd, TUNSETIFF, &request)) return 1;
    nice(-10), puts(""), fflush(stdout);
    char bytes[2048];
    for (long done = tick();;) {
        long now = tick();
        for (int n = 0, len; n < 256 && (len = read(fd, bytes, sizeof bytes)) > 0; n++) {
            struct packet *p = malloc(sizeof *p + len);
            p->next = 0, p->len = len, memcpy(p->bytes, bytes, len);
            if (len > 28 && bytes[9] == 17 && bytes[14] == 0 && drand48() < spoilt) p->bytes[26] ^= 0x55;
            long at = (now + 1 + (long)(delay * 1000 / TICK_US)) % TICKS;
            *(wheel[at].first ? &wheel[at].last->next : &wheel[at].first) = p;
            wheel[at].last = p;
        }
        while (done < now)
            for (struct packet **first = &wheel[++done % TICKS].first, *p; (p = *first); free(p))
                *first = p->next, write(fd, p->bytes, p->len);
        ppoll(&(struct pollfd){ fd, POLLIN }, 1, &(struct timespec){ 0, TICK_US * 1000 }, 0);
    }
}
