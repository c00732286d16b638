"""A validator with 3% of the stake sends one node 200 Mbit/s of one shred, of a slot that is never opened. Links are 1 Gbit/s.

Its ration is spent, so each copy is held against 512 waiting sets. Those are its successors, so each costs a hash.
Meanwhile an honest validator sends the node 100 votes a second, far within its share.
With --control the waiting sets are of another slot. $SHARDS sets the node's shards. It is built on the rig of `core`.
"""

import contextlib
import itertools
import multiprocessing

from lab import *

MBIT, SECONDS, FAR = int(os.environ.get("MBIT", 200)), 10, 1 << 40
CONFIG = f"shards = {os.environ['SHARDS']}" if "SHARDS" in os.environ else ""


def flood(datagram, until):
    out, began, sent = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
    while (now := time.time()) < until:
        while sent * (len(datagram) + 28) * 8 < (now - began) * MBIT * 1e6:
            out.sendto(datagram, ("127.0.0.1", PORT))
            sent += 1
        time.sleep(0.001)


def main():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    net = Net([10, 10, 10, 1], played=[3], schedule="consensus", link_mbit=1000, config=lambda n: CONFIG * (n == 0))
    victim, voter, cheat = net.nodes[0], net.nodes[1], net.played[3]
    first = cheat.sign(FAR, None, bytes(SET))[0][0]
    datagram, begin = cheat.links[0].seal(wire.DIRECT, first), time.time() + 9
    sender = multiprocessing.Process(target=lambda: (sleep_until(begin), flood(datagram, begin + SECONDS + 2)))
    sender.start()
    net.start()
    slots, (k, r) = itertools.count(FAR + 10), coding.shape(100, (128, 128))

    def send_set(slot, number=0, previous=shreds.GENESIS[1]):
        payloads = [os.urandom(1024) for _ in range(k + r)]
        fields = {"slot": slot, "parent_slot": shreds.GENESIS[0], "number": number, "k": k, "r": r, "length": 100, "last": 1}
        cheat.send(0, shreds.sign_set(cheat.key, net.id, payloads, previous=previous, **fields)[:1])
        time.sleep(0.0002)

    # It spends its ration of sets, and then that of pairs.
    for slot in itertools.islice(slots, 300):
        send_set(slot)
    for slot in itertools.islice(slots, 300):
        send_set(slot)
        send_set(slot)
    # The first successors are pushed into the table of older ends.
    for others in (4096, 0):
        for _ in range(256):
            send_set(FAR + CONTROL, 1, first.header.id[:24] + wire.u64(FAR + CONTROL))
        for slot in itertools.islice(slots, others):
            send_set(slot)
    got, stream = {}, victim.api.StreamVotes(pb.StreamVotesRequest(topic=1))
    stream.initial_metadata()

    def listen():
        with contextlib.suppress(grpc.RpcError):
            for vote in stream:
                got[vote.data] = time.time()

    threading.Thread(target=listen, daemon=True).start()

    def vote(data):
        voter.api.SendVote(pb.SendVoteRequest(to=net.keys[0], topic=1, data=data), 5)

    vote(b"first")
    assert wait(lambda: got, 2) and time.time() < begin - 0.3, "the set-up failed"
    sleep_until(begin - 0.3)
    before, cpu, count = victim.counters(), victim.cpu_seconds(), 100 * SECONDS
    for nth in range(count):
        sleep_until(begin + 1 + nth / 100)
        vote(wire.u64(nth))
    sender.join()
    cpu = victim.cpu_seconds() - cpu
    time.sleep(2)
    assert not victim.has_died(), victim.log()[-500:]
    after = victim.counters()
    taken = after.get("packet_unopened", 0) - before.get("packet_unopened", 0)
    assert taken > 10_000, "the flood did not arrive"
    delays = sorted(got.get(wire.u64(nth), float("inf")) - (begin + 1 + nth / 100) for nth in range(count))
    lost = delays.count(float("inf"))
    return lost > count // 20 or delays[count // 2] > 0.1, (
        f"{lost} of {count} honest votes were lost, and the median one took {1000 * delays[count // 2]:.0f} ms; "
        f"the node took {taken} shreds in {cpu:.1f} s of processor time"
    )


run(main)
