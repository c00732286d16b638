"""What the .proto and the guides promise a client."""

import queue
import signal
import subprocess
import threading

import pytest
from nacl.signing import SigningKey

from checker.record import History, made_up, payload, slot_of, unname
from harness import KESTREL, PATIENCE, sleep_until, wait_for
from harness.api import attempt, connect, describe, pb, ref
from harness.ledger import Ledger
from spec.shreds import Header


def test_bad_publishes_are_refused_and_lose_nothing(make_cluster):
    cluster = make_cluster([1000] * 3, leaders=[0], slot_ms=1500, limit=300_000).start()
    leader, other = cluster.nodes[:2]

    def refusal(node, recipe=((0, 10),), ahead=0, parent=lambda slot: None, **how):
        slot = cluster.next_slot(leader)
        sleep_until(cluster.rules.start_of(slot) - 0.5)
        return node.publish(slot + ahead, parent(slot), recipe, **how).code

    assert refusal(other) == "FAILED_PRECONDITION"
    assert refusal(leader, ahead=100) == "FAILED_PRECONDITION"
    assert refusal(leader, parent=lambda slot: made_up(slot)) == "INVALID_ARGUMENT"
    assert refusal(leader, [[1, 300_001]]) == "INVALID_ARGUMENT"
    sleep_until(cluster.rules.start_of(cluster.slot() + 2))
    assert refusal(leader, [[2, 200_000]], before_finish=lambda: False) == "ABORTED"
    sleep_until(cluster.rules.start_of(cluster.slot() + 2))
    cluster.root = cluster.publish(leader, None, [[3, 300_000]])
    again = leader.publish(slot_of(cluster.root), None, [[4, 10]])
    assert again.code in ("ALREADY_EXISTS", "FAILED_PRECONDITION")


def test_changes_over_tcp_need_the_token(make_cluster):
    cluster = make_cluster([1000] * 2).start()
    node = cluster.nodes[0]
    block = ref(cluster.publish(node, None, [[0, 10]]))
    _, api = connect(cluster.address(0))
    changes = [
        (api.Publish, iter([pb.PublishRequest(begin=pb.PublishRequest.Begin(slot=1))])),
        (api.SetRoot, pb.SetRootRequest(block=block)),
        (api.StartFrom, pb.StartFromRequest(block=block)),
        (api.FillFrom, pb.FillFromRequest()),
        (api.ForgetBefore, pb.ForgetBeforeRequest()),
        (api.Fetch, pb.FetchRequest(block=block)),
        (api.AddEpoch, pb.Epoch(first_slot=1000)),
        (api.AwaitBlock, pb.AwaitBlockRequest(id=block.id)),
        (api.OpenSlot, pb.OpenSlotRequest(slot=1)),
        (api.AllowSigningFrom, pb.AllowSigningFromRequest(slot=1)),
        (lambda *call: next(api.Sign(*call)), iter([pb.SignerMessage(key=cluster.key(0))])),
    ]
    for metadata in [], [("authorization", "Bearer " + node.token[:-1])]:
        for call, request in changes:
            assert attempt(lambda: call(request, PATIENCE, metadata))[0] == "UNAUTHENTICATED"
    api.Fetch(pb.FetchRequest(block=block), PATIENCE, [("authorization", "Bearer " + node.token)])
    assert not api.GetStatus(pb.GetStatusRequest(), PATIENCE).HasField("root")


def test_a_signer_needs_only_the_proto_and_the_specification(make_cluster):
    cluster = make_cluster([1000] * 3, leaders=[0])
    node, messages = cluster.nodes[0], queue.SimpleQueue()
    node.configure(before=f'remote_signer = "{cluster.key(0).hex()}"\n')
    cluster.start()
    assert node.api.GetStatus(pb.GetStatusRequest(), PATIENCE).signer_down
    messages.put(pb.SignerMessage(key=cluster.key(0)))
    requests = node.api.Sign(iter(messages.get, None))
    requests.initial_metadata()

    def sign_what_agrees():
        for request in requests:
            header, answer = Header.parse(request.header), dict(refusal="its fields disagree")
            derived = header.slot, header.number, header.id, header.message(cluster.rules.id)
            if derived == (request.slot, request.number, request.set_id, request.message):
                answer = dict(signature=cluster.keys[0].sign(request.message).signature)
            messages.put(pb.SignerMessage(answer=dict(set_id=request.set_id, **answer)))

    signer = threading.Thread(target=attempt, args=[sign_what_agrees])
    signer.start()
    try:
        cluster.root = cluster.publish(node, None, [[0, 400_000]])
    finally:
        messages.put(None)
        signer.join()


def test_one_folder_has_one_node_and_sigterm_is_clean(make_cluster):
    cluster = make_cluster([1000] * 2).start()
    node = cluster.nodes[0]
    cluster.root = cluster.publish(node, None, [[0, 100_000]])
    config = (node.folder / "node.toml").read_text().split("[api]")[0]
    twin = 'bind = "127.0.0.1:9999"\n' + config + '[api]\nlisten = ["unix:twin.sock"]\n'
    (node.folder / "twin.toml").write_text(twin)
    command = [KESTREL, "node", "--config", "twin.toml"]
    run = subprocess.run(command, cwd=node.folder, capture_output=True, text=True, timeout=PATIENCE)
    assert run.returncode != 0 and "disk/data" in run.stderr
    assert node.kill(signal.SIGTERM) == 0


def test_the_schedule_is_the_documented_one(make_cluster):
    cluster = make_cluster([900, 50, 50, 0]).start()
    request = pb.GetLeadersRequest(first_slot=7, count=2000)
    expected = [cluster.key(cluster.leader(slot)) for slot in range(7, 2007)]
    for node in cluster.nodes:
        assert list(node.api.GetLeaders(request, PATIENCE).leaders) == expected


def test_subscribers_resume_with_no_gap_and_streamed_bytes_are_the_block(make_cluster):
    cluster = make_cluster([1000, 1000, 1000, 0]).start()
    unstaked, pieces = cluster.nodes[3], {}
    cluster.network.lose(15)
    stream = unstaked.api.StreamBytes(pb.StreamBytesRequest())
    stream.initial_metadata()

    def collect():
        for piece in stream:
            before = pieces[piece.previous] if piece.number else b""
            assert piece.offset == len(before)
            pieces[piece.set_id] = before + piece.data

    collector = threading.Thread(target=attempt, args=[collect])
    collector.start()
    with Ledger(cluster, 500_000, quorum=3) as ledger:
        ledger.wait_for_progress()
        first = slot_of(cluster.root)
        resumed = unstaked.api.Subscribe(pb.SubscribeRequest(from_slot=first), 3 * PATIENCE)
        resumed.initial_metadata()
        root_by_then = cluster.root
        ledger.wait_for_progress()
    # The last root comes afterwards, since it may prune a block that has only just completed.
    wait_for(lambda: cluster.root in unstaked.blocks("connected"), "the whole chain")
    for e in cluster.record[:]:
        if e.op == "published" and e.block in unstaked.blocks("complete"):
            streamed = wait_for(
                lambda: [pieces[i] for i in unname(e.block)[1:] if i in pieces], "bytes"
            )
            assert streamed == [payload(e.recipe)]
    cluster.finalize(cluster.root)
    kinds = "complete", "connected", "rooted"
    owed = {(e.kind, e.block) for e in unstaked.events[:] if e.kind in kinds and e.slot >= first}
    history = History(cluster.record)
    owed -= {("connected", block) for _, block in owed if history.loses(block, root_by_then)}
    while owed:
        event = describe(next(resumed))
        owed.discard((event["kind"], event.get("block")))
    stream.cancel()
    collector.join()
    assert unstaked.counter("relayed_shreds") == unstaked.counter("relayed_rebuilt_shreds") == 0


@pytest.mark.parametrize("restart", [False, True], ids=["running", "restarted"])
def test_no_block_is_lost_where_an_epoch_changes_the_stakes(make_cluster, restart):
    cluster = make_cluster([4000, 1000, 1000, 0], leaders=[0, 1, 2], last_slot=17).start()
    validators = [
        pb.Validator(key=cluster.key(n), stake=stake, address=cluster.address(n))
        for n, stake in enumerate([1, 1000, 3000, 5000])
    ]
    first = max(18, 3 * (cluster.slot() // 3 + 5))
    leaders = [cluster.key(n) for n in range(3)]
    for node in cluster.nodes:
        epoch = pb.Epoch(first_slot=first, last_slot=2**50, validators=validators, leaders=leaders)
        node.api.AddEpoch(cluster.extension(first - 1), PATIENCE)
        node.api.AddEpoch(epoch, PATIENCE)
    if restart:
        cluster.nodes[3].restart_alone()
    with Ledger(cluster, 200_000, quorum=3, lag=10) as ledger:
        wait_for(lambda: slot_of(cluster.root) > first, "the root to pass the boundary")
    cluster.record.note("measure", nodes=[0, 1, 2], slots=ledger.slots, within=1, repair=False)
    assert cluster.nodes[3].status().stake == 5000


def test_an_epoch_is_refused_only_if_it_clashes_or_changes_who_led(make_cluster):
    cluster = make_cluster([1000] * 2, leaders=[0], last_slot=17).start()
    node = cluster.nodes[1]

    def add(first, leader, stake=1000):
        validators = [
            pb.Validator(key=cluster.key(n), stake=stake, address=cluster.address(n))
            for n in range(2)
        ]
        epoch = pb.Epoch(first_slot=first, validators=validators, leaders=[cluster.key(leader)])
        epoch.last_slot = first // 10_000 * 10_000 + 9_999
        return attempt(lambda: node.api.AddEpoch(epoch, PATIENCE))[0]

    def leaders(*slots):
        requests = (pb.GetLeadersRequest(first_slot=slot, count=1) for slot in slots)
        return [node.api.GetLeaders(request, PATIENCE).leaders[0] for request in requests]

    # Only the leader is told that its epoch goes on. The other node takes the block by its id.
    assert cluster.nodes[0].add_epoch(cluster.extension(9_999)).code == "OK"
    sleep_until(cluster.rules.start_of(18))
    block = cluster.publish(cluster.nodes[0], None, [[0, 10]])
    node.fetch(block)
    cluster.wait_complete(block)
    cluster.finalize(block)
    assert add(5, leader=0) == "FAILED_PRECONDITION"
    assert add(slot_of(block), leader=1) == "FAILED_PRECONDITION"
    assert add(30_000, leader=1, stake=0) == "INVALID_ARGUMENT"
    assert [add(20_000, leader=0), add(10_000, leader=1), add(20_000, leader=0)] == ["OK"] * 3
    assert add(20_000, leader=1) == add(20_000, leader=0, stake=5) == "FAILED_PRECONDITION"
    node.restart_alone()
    assert add(slot_of(block), leader=1) == "FAILED_PRECONDITION"
    assert add(slot_of(block), leader=0) == add(10_000, leader=1) == "OK"
    assert leaders(slot_of(block), 9_999, 10_000, 20_000) == [cluster.key(n) for n in (0, 0, 1, 0)]


def test_a_subscriber_that_never_reads_is_cut_off_and_stops_nothing(make_cluster):
    cluster = make_cluster([1000] * 2, coding="1:1", leaders=[0]).start()
    node = cluster.nodes[1]
    _, api = connect(cluster.address(1), [("grpc.http2.bdp_probe", 0)])
    stream = api.StreamBytes(pb.StreamBytesRequest(), 3 * PATIENCE)
    stream.initial_metadata()
    with Ledger(cluster, 500_000, quorum=2, varied=False) as ledger:
        wait_for(lambda: node.counter("subscribers_cut_off"), "the subscriber to be cut off")
        ledger.wait_for_progress(1)
    assert attempt(lambda: list(stream))[0] == "RESOURCE_EXHAUSTED"


def test_unsafe_or_unknown_settings_are_refused_by_name(make_cluster):
    cluster = make_cluster([1000] * 2)
    node = cluster.nodes[0]
    config = (node.folder / "node.toml").read_text()

    def kestrel(*arguments):
        options = dict(cwd=node.folder, capture_output=True, text=True, timeout=PATIENCE)
        return subprocess.run([KESTREL, *arguments], **options)

    for text, cause in (
        ("colour = 1\n" + config, "colour"),
        (config.replace("127.0.0.1", "0.0.0.0"), "TLS"),
    ):
        (node.folder / "bad.toml").write_text(text)
        run = kestrel("node", "--config", "bad.toml")
        assert run.returncode == 2 and cause in run.stderr
    public, file = kestrel("keygen", "new.key").stdout, node.folder / "new.key"
    assert kestrel("keygen", "new.key").returncode != 0
    assert bytes(SigningKey(bytes.fromhex(file.read_text())).verify_key).hex() in public
    assert file.stat().st_mode & 0o777 == 0o600
