// A stranger's flood, which Python is too slow to send. See flood.py.
//
//     flood PORT RATE SECONDS GENESIS_MS SLOT_MS SENDER < JUNK
//
// JUNK is datagrams, each after its length as a u16. They go round and round to PORT on loopback,
// one by one and each from an address of its own in 127.1.0.0/16, so that nothing can join them.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

enum { KINDS = 1024, BATCH = 32, LARGEST = 1452, VERSION = 7, WHOLE = 0x80, BARE = 0x81 };
// Offsets in a datagram: of its frame's type, of a whole shred's fields, and of the slot in a bare shred's set id.
enum { TYPE_AT = 38, SLOT_AT = 49, NUMBER_AT = 65, PREVIOUS_SLOT_AT = 98, BARE_SLOT_AT = 75 };

static struct {
    uint8_t bytes[LARGEST];
    struct iovec vector;
    _Alignas(struct cmsghdr) char source[CMSG_SPACE(sizeof(struct in_pktinfo))];
} junk[KINDS];
static struct mmsghdr messages[KINDS];
static struct sockaddr_in victim = {.sin_family = AF_INET};

static double seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void load(int at, uint32_t source) {
    uint16_t length;
    if (fread(&length, 2, 1, stdin) != 1 || length > LARGEST ||
        fread(junk[at].bytes, 1, length, stdin) != length)
        errx(2, "datagram %d of %d is missing or too long", at, KINDS);
    junk[at].vector = (struct iovec){junk[at].bytes, length};
    messages[at].msg_hdr = (struct msghdr){
        .msg_name = &victim, .msg_namelen = sizeof victim,
        .msg_iov = &junk[at].vector, .msg_iovlen = 1,
        .msg_control = junk[at].source, .msg_controllen = sizeof junk[at].source,
    };
    struct cmsghdr *control = CMSG_FIRSTHDR(&messages[at].msg_hdr);
    control->cmsg_len = CMSG_LEN(sizeof(struct in_pktinfo));
    control->cmsg_level = IPPROTO_IP;
    control->cmsg_type = IP_PKTINFO;
    struct in_pktinfo from = {.ipi_spec_dst.s_addr = htonl(source)};
    memcpy(CMSG_DATA(control), &from, sizeof from);
}

// A shred of a dead slot could be dropped before it is hashed, so each names the present one.
static void make_current(uint8_t *datagram, uint64_t slot) {
    uint64_t slot_and_parent[2] = {slot, slot - 1};
    if (datagram[0] != VERSION) return;
    if (datagram[TYPE_AT] == BARE) memcpy(datagram + BARE_SLOT_AT, &slot, sizeof slot);
    if (datagram[TYPE_AT] != WHOLE) return;
    memcpy(datagram + SLOT_AT, slot_and_parent, sizeof slot_and_parent);
    memcpy(datagram + PREVIOUS_SLOT_AT, &slot_and_parent[datagram[NUMBER_AT] == 0], sizeof slot);
}

int main(int count, char **arguments) {
    if (count != 7) errx(2, "usage: flood PORT RATE SECONDS GENESIS_MS SLOT_MS SENDER < JUNK");
    victim.sin_port = htons(atoi(arguments[1]));
    victim.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    double rate = atof(arguments[2]), duration = atof(arguments[3]);
    double genesis_ms = atof(arguments[4]), slot_ms = atof(arguments[5]);
    for (int at = 0; at < KINDS; at++) load(at, 0x7f010000 + atoi(arguments[6]) * KINDS + at);

    int outlet = socket(AF_INET, SOCK_DGRAM, 0);
    double began = seconds(CLOCK_MONOTONIC), elapsed;
    for (uint64_t sent = 0; (elapsed = seconds(CLOCK_MONOTONIC) - began) < duration;) {
        if (sent > elapsed * rate) {
            nanosleep(&(struct timespec){.tv_nsec = 100000}, NULL);
            continue;
        }
        int first = sent % KINDS;
        int64_t slot = (seconds(CLOCK_REALTIME) * 1000 - genesis_ms) / slot_ms;
        for (int at = first; at < first + BATCH; at++) make_current(junk[at].bytes, slot);
        if (sendmmsg(outlet, messages + first, BATCH, 0) < 0) err(1, "sendmmsg");
        sent += BATCH;
    }
}
