"""Who is let in: clients over TLS, followers, signers, and thieves of a transport key."""

import itertools
import queue
import socket
import subprocess
import threading

import pytest
from nacl.signing import SigningKey

from checker.record import name, slot_of, unname
from harness import KESTREL, PATIENCE, wait_for
from harness.api import attempt, connect, grpc, pb, ref
from harness.guest import Guest
from harness.steps import open_slot, publish
from spec import shreds, wire


def test_beyond_loopback_every_call_needs_tls_and_the_token(make_cluster):
    cluster = make_cluster([1000] * 2, schedule="consensus")
    node, address = cluster.nodes[0], cluster.address(0)

    def run(*command):
        options = dict(cwd=node.folder, capture_output=True, text=True, timeout=PATIENCE)
        return subprocess.run(command, **options)

    for who in "own", "other":
        made = run(
            *[
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "ec",
                "-pkeyopt",
                "ec_paramgen_curve:prime256v1",
                "-nodes",
            ],
            *f"-subj /CN={who} -keyout {who}.key -out {who}.pem".split(),
            *["-addext", "subjectAltName=IP:127.0.0.1"],
        )
        assert made.returncode == 0, made.stderr
    config = node.folder / "node.toml"
    config.write_text(config.read_text().replace("127.0.0.1", "0.0.0.0"))
    node.configure(after='tls_certificate_file = "own.pem"\ntls_key_file = "own.key"\n')
    (node.folder / "bad.toml").write_text(config.read_text().replace("token_file", "# "))
    refusal = run(KESTREL, "node", "--config", "bad.toml")
    assert refusal.returncode == 2 and "token" in refusal.stderr

    cluster.start()
    node.allow_signing_from(0)
    block = cluster.root = publish(cluster, 1, node)
    token = [("authorization", "Bearer " + node.token)]

    def trusting(who):
        trust = grpc.ssl_channel_credentials((node.folder / f"{who}.pem").read_bytes())
        return grpc.secure_channel(address, trust)

    def call(channel, method, request=b"", metadata=()):
        stream = channel.unary_stream(f"/kestrel.v1.Turbine/{method}")
        return attempt(lambda: list(stream(request, PATIENCE, metadata)))

    for channel in connect(address)[0], trusting("other"):
        assert call(channel, "GetStatus", metadata=token)[0] == "UNAVAILABLE"
    channel, read = trusting("own"), pb.GetBlockRequest(id=ref(block).id).SerializeToString()
    # A connection that has shown the token must not let later calls do without it.
    for _ in range(2):
        for method in pb.DESCRIPTOR.services_by_name["Turbine"].methods:
            for metadata in [], [("authorization", "Bearer " + node.token[:-1])]:
                code, _ = call(channel, method.name, metadata=metadata)
                assert code == "UNAUTHENTICATED", method.name
        assert call(channel, "GetBlock", read, token)[0] == "OK"
    log = (node.folder / "log").read_text() + refusal.stderr
    tls_key = (node.folder / "own.key").read_text().splitlines()[1]
    assert not any(secret in log for secret in (node.token, bytes(cluster.keys[0]).hex(), tls_key))


def test_a_feed_goes_only_to_whom_the_policy_allows_and_only_while_it_echoes(make_cluster):
    cluster = make_cluster([1000, 1000, 1], rogue=True, schedule="consensus", coding="32:32")
    closed, node = cluster.nodes
    unwanted, listed, impostor, *strangers = Guest(closed), *(Guest(node) for _ in range(6))
    node.configure(after=f'[feed]\nkeys = ["{listed.public.hex()}"]\nanyone_up_to = 2\n')
    node.note("policy", listed=[listed.public.hex()], anyone_up_to=2)
    cluster.start()
    node.allow_signing_from(0)
    impostor.joins = False
    for guest in unwanted, impostor, *strangers:
        guest.start()

    def next_block():
        cluster.finalize(publish(cluster, max(0, slot_of(cluster.root)) + 1, node))
        return slot_of(cluster.root)

    def feeding():
        return set(node.status().feed.feeding)

    wait_for(lambda: len(feeding()) == 2, "the strangers to take both feeds")
    wait_for(lambda: next_block() and any(guest.fed_slots for guest in strangers), "a feed")
    listed.start()
    wait_for(lambda: next_block() and listed.fed_slots, "the listed follower to be fed")
    assert len(feeding()) <= 2

    # They go on greeting and asking, but with a stale echo.
    for guest in listed, *strangers:
        guest.echoes = False

    def feeds_nobody():
        """An echo that was on its way may yet renew a feed, so it takes a block to tell."""
        was_idle, slot = not feeding(), next_block()
        cluster.rogue.wait_until_read(node)
        return was_idle and not any(slot in guest.fed_slots for guest in (listed, *strangers))

    wait_for(feeds_nobody, "the feeds to end")
    assert not unwanted.heard
    wait_for(lambda: impostor.heard, "the impostor to be greeted")
    heard = impostor.heard[:]
    assert {(datagram[1], len(datagram)) for datagram in heard} == {(wire.GREETING, 139)}
    assert len(heard) <= impostor.hellos


@pytest.mark.parametrize("fault", ["wrong", "refuses", "leaves", "silent"])
def test_a_bad_signer_spends_the_slot_and_stops_nothing_else(make_cluster, fault):
    """The audit's validator hears what the node sends, and checks every signature."""
    options = dict(rogue=True, schedule="consensus", coding="32:32", slot_ms=100)
    cluster = make_cluster([1000] * 3, **options)
    (node, peer), sound = cluster.nodes, threading.Event()
    node.configure(before=f'remote_signer = "{cluster.key(0).hex()}"\n')
    cluster.start()
    node.allow_signing_from(0), peer.allow_signing_from(0)

    def sign(requests, messages):
        """It signs a block's first set rightly, so that the fault comes in mid-block."""
        for request in requests:
            answer = dict(signature=cluster.keys[0].sign(request.message).signature)
            if request.number and not sound.is_set():
                if fault == "leaves":
                    return messages.put(None)
                if fault == "silent":
                    continue
                wrong = dict(signature=cluster.keys[1].sign(request.message).signature)
                answer = wrong if fault == "wrong" else dict(refusal="no")
            messages.put(pb.SignerMessage(answer=dict(set_id=request.set_id, **answer)))

    def connect_signer():
        messages = queue.SimpleQueue()
        messages.put(pb.SignerMessage(key=cluster.key(0)))
        requests = node.api.Sign(iter(messages.get, None))
        requests.initial_metadata()
        work = [lambda: sign(requests, messages)]
        threading.Thread(target=attempt, args=work, daemon=True).start()
        return messages

    slots = itertools.count(1)

    def fail():
        """A node that was itself held up says that it was too late, and blames nobody."""
        messages, slot = connect_signer(), next(slots)
        open_slot(cluster, slot, node.index)
        code = node.publish(slot, None, [[slot, 100_000]]).code
        messages.put(None)
        assert code in ("UNAVAILABLE", "FAILED_PRECONDITION")
        return code == "UNAVAILABLE" and slot

    spent = wait_for(fail, "the signer to be blamed")
    status = node.status()
    assert status.ready and (status.signer_fault or fault == "leaves")
    sound.set()
    messages = connect_signer()
    again = node.publish(spent, None, [["again", 9]])
    assert again.code in ("ALREADY_EXISTS", "FAILED_PRECONDITION")
    for leader in peer, node:
        cluster.finalize(publish(cluster, next(slots), leader))
    assert not node.status().signer_fault
    assert not any(e.kind == "complete" and e.slot <= spent for e in cluster.record[:])
    messages.put(None)


def test_a_stolen_transport_key_signs_no_set_and_is_not_heard_once_it_is_replaced(make_cluster):
    """The other nodes are down, so all that comes is the thief's."""
    cluster = make_cluster([1000] * 3, schedule="consensus", coding="32:32", guarded=[0], last_slot=9)
    (owner, node, other), stolen = cluster.nodes, cluster.transport_keys[0]
    cluster.start([node])
    node.allow_signing_from(0)
    link = wire.Link(cluster.rules.id, stolen, cluster.key(1), (cluster.key(0), cluster.key(1)))

    def send(sets, kind=wire.LATER_WAVE):
        with socket.socket(type=socket.SOCK_DGRAM) as outlet:
            for shred in itertools.chain(*sets):
                outlet.sendto(link.seal(kind, shred), ("127.0.0.1", cluster.base_port + node.index))

    # The thief is heard: it can bring a block that its leader has signed.
    open_slot(cluster, 1, other.index)
    true, true_sets = cluster.sign_as(other.index, 1, None, [[1, 9]])
    wait_for(lambda: send(true_sets) or true in node.blocks("complete"), "the true block")
    cluster.finalize(true)
    open_slot(cluster, 2, owner.index)
    for spoil in None, shreds.in_the_name_of(cluster.key(0)):
        for data in b"one", b"two":
            forged = shreds.cut(cluster.rules, stolen, 2, unname(true), data, spoil)
            node.fetch(name(2, forged[-1][0].header.id))
            for kind in wire.LATER_WAVE, wire.HALF_PROOF, wire.ANSWER:
                send(forged, kind)
    wait_for(lambda: node.told("missing", 2), "the slot to be missing")

    cluster.transport_keys[0] = SigningKey.generate()
    epoch = cluster.epoch(10, [1000] * 3, leaders=[])
    assert node.add_epoch(epoch, settled=True).code == "OK"
    open_slot(cluster, 10, other.index)
    refused = node.counter("unauthenticated")
    wait_for(lambda: send(true_sets) or node.counter("unauthenticated") > refused, "the change")
    open_slot(cluster, 11, other.index)
    send(cluster.sign_as(other.index, 11, true, [[11, 9]])[1])
    wait_for(lambda: node.told("missing", 11), "the slot to be missing")
    assert node.blocks("complete") == {true} and not node.proofs()

    (owner.folder / "node.key").write_text(bytes(cluster.transport_keys[0]).hex())
    owner.note("transport_key")
    for absent in owner, other:
        absent.start("empty")
        assert absent.add_epoch(epoch, settled=True).code == "OK"
    cluster.finalize(publish(cluster, 12, node))
