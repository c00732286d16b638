"""A member without stake sends one node 50 Mbit/s of empty front halves, 128 to a datagram. Links are 1 Gbit/s.

Halves are not charged (W16), and they wait in a table whose hash has no key. Their tags are chosen to collide there.
Meanwhile an honest validator sends the node 100 votes a second, far within its share.
With --follower a follower with a fresh key sends them, to a node that feeds anyone.
With --control the tags are random. $SHARDS sets the node's shards. It is built on the rig of `core`.
"""

import contextlib
import multiprocessing

from lab import *

MBIT, SECONDS = int(os.environ.get("MBIT", 50)), 10
FOLLOWER = "--follower" in sys.argv
CONFIG = (f"shards = {os.environ['SHARDS']}" if "SHARDS" in os.environ else "") + "\n[feed]\nanyone_up_to = 2" * FOLLOWER
# rustc-hash multiplies by this number and rotates. Small products share their bucket and their control byte.
INVERSE = pow(0xF1357AEA2E62A9C5, -1, 1 << 64)


def join(out, link):
    out.settimeout(2)
    out.sendto(link.hello(time.time_ns(), os.urandom(8)), ("127.0.0.1", PORT))
    out.sendto(link.join(out.recv(2000)), ("127.0.0.1", PORT))


def flood(out, link, datagrams, until):
    began, sent = time.time(), 0
    while (now := time.time()) < until:
        while sent * (len(datagrams[0]) + 28) * 8 < (now - began) * MBIT * 1e6:
            out.sendto(datagrams[sent % len(datagrams)], ("127.0.0.1", PORT))
            sent += 1
            if FOLLOWER and sent % 100 == 1:
                follow = wire.message(wire.FOLLOW, time.time_ns(), bytes(8) + bytes([1, 100]))
                out.sendto(link.seal(wire.MESSAGE, follow), ("127.0.0.1", PORT))
        time.sleep(0.001)


def main():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    net = Net([10, 10, 10, 0], played=[3], leaders=[1, 2], link_mbit=1000, lead_in=2, config=lambda n: CONFIG * (n == 0))
    victim, voter, link = net.nodes[0], net.nodes[1], net.played[3].links[0]
    out = socket.socket(type=socket.SOCK_DGRAM)
    out.bind(("127.0.0.1", 0))
    if FOLLOWER:
        link = wire.GuestLink(net.id, SigningKey.generate(), net.keys[0])
    tags = [os.urandom(8) if CONTROL else wire.u64(nth * INVERSE % (1 << 64)) for nth in range(2048)]
    frames = [bytes([wire.FRONT]) + tag for tag in tags]
    datagrams = [link.pack(frames[at : at + 128], wire.MESSAGE) for at in range(0, len(frames), 128)]
    begin = net.start_of(10)
    sender = multiprocessing.Process(target=lambda: (sleep_until(begin), flood(out, link, datagrams, begin + SECONDS + 2)))
    sender.start()
    net.start()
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
    assert wait(lambda: got, 2) and time.time() < begin, "the set-up failed"
    sleep_until(begin - 0.3)
    if FOLLOWER:
        join(out, link)
    before, cpu, count = victim.counters(), victim.cpu_seconds(), 100 * SECONDS
    for nth in range(count):
        sleep_until(begin + 1 + nth / 100)
        vote(wire.u64(nth))
    sender.join()
    cpu = victim.cpu_seconds() - cpu
    time.sleep(2)
    assert not victim.has_died(), victim.log()[-500:]
    after = victim.counters()
    halves, refused = (after.get(name, 0) - before.get(name, 0) for name in ("packet_half", "packet_too_many"))
    assert halves + refused > 100_000, "the flood did not arrive"
    delays = sorted(got.get(wire.u64(nth), float("inf")) - (begin + 1 + nth / 100) for nth in range(count))
    lost = delays.count(float("inf"))
    return lost > count // 20, (
        f"{lost} of {count} honest votes were lost, and the median one took {1000 * delays[count // 2]:.0f} ms; "
        f"the node took {halves} halves in {cpu:.1f} s of processor time, and its budget refused {refused}"
    )


run(main)
