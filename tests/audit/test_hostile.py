"""The audit codes badly, forges, replays and floods, as a validator and as a stranger."""

import itertools
import os
import random
import time
from dataclasses import replace
from hashlib import sha512

import pytest
from nacl import bindings
from nacl.signing import SigningKey

from checker.record import name, payload, slot_of, unname
from harness import CORES, sleep_until, wait_for
from harness.api import pb
from harness.flood import Flood
from harness.layout import bytes_in
from harness.ledger import Ledger
from spec import maps, shreds, wire
from spec.cluster import Rules

pytestmark = pytest.mark.paths("one_hop", "lanes")
SET = 32 * 1024
BODY = [["body", 2 * SET + 5000]]


def flip(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def flat(sets):
    return [shred for each_set in sets for shred in each_set]


def spoil_parity(fields, payloads):
    if fields["number"] == 1:
        payloads[-1] = flip(payloads[-1], 1023)


def spoil_data(fields, payloads):
    if fields["number"] == 0:
        payloads[3] = flip(payloads[3], 0)


def spoil_padding(fields, payloads):
    if fields["last"]:
        data = flip(b"".join(payloads[: fields["k"]]), fields["length"])
        payloads[:] = shreds.encode(data, fields["k"], fields["r"])


@pytest.mark.parametrize("spoil", [spoil_parity, spoil_data, spoil_padding])
def test_a_badly_coded_block_is_invalid_whichever_shreds_arrive(make_cluster, spoil):
    """The nodes cannot hear each other, so each judges by its own k shreds alone."""
    cluster = make_cluster([1000] * 5, rogue=True, leaders=[4], coding="32:32").start()
    rogue, chance = cluster.rogue, random.Random(3)
    picks = [
        lambda all_, k: all_[:k],
        lambda all_, k: all_[-k:],
        lambda all_, k: all_[4 : 4 + k],
        lambda all_, k: chance.sample(all_, k),
    ]
    cluster.network.isolate_all()
    slot = rogue.next_slot()
    bad = rogue.sign(slot, None, BODY, spoil, valid=False)
    rogue.wait_live(slot)
    for node, pick in enumerate(picks):
        rogue.send(node, flat(pick(each_set, each_set[0].header.k) for each_set in bad.sets))
    cluster.due("invalid", slot)
    rogue.serve(bad)
    for node in cluster.nodes:
        wait_for(lambda: node.told("invalid", slot), f"node {node.index} to find it invalid")
    cluster.network.isolate_all(False)
    sleep_until(cluster.rules.start_of(slot))
    for node in cluster.nodes:
        node.fetch(bad.block)
        assert not node.set_root(bad.block).rooted
    cluster.root = rogue.lead(None, BODY).block


def test_blocks_outside_the_rule_or_cut_short_never_complete(make_cluster):
    cluster = make_cluster(
        [1000] * 4, rogue=True, leaders=[3], coding="32:32", limit=3 * SET
    ).start()
    rogue = cluster.rogue

    def few_recoveries(fields, payloads):
        fields["r"] -= 1
        payloads[:] = shreds.encode(b"".join(payloads[: fields["k"]]), fields["k"], fields["r"])

    def full_set_ends(fields, payloads):
        fields["last"] = 1

    def skips_a_number(fields, payloads):
        fields["number"] *= 2

    def starts_at_one(fields, payloads):
        fields["number"] += 1
        fields["previous"] = shreds.id_in(fields["slot"], fields["previous"])

    def parent_is_itself(fields, payloads):
        fields["parent_slot"] = fields["slot"]

    def parents_differ(fields, payloads):
        fields["parent_slot"] = fields["number"]

    def previous_is_of_another_slot(fields, payloads):
        fields["parent_slot"], fields["previous"] = 0, shreds.id_in(1, fields["previous"])

    def genesis_has_an_id(fields, payloads):
        fields["previous"] = fields["previous"] if fields["number"] else b"\1" * 32

    short = [["body", SET + 5000]]
    spoils = few_recoveries, skips_a_number, starts_at_one, parent_is_itself, parents_differ
    spoils += genesis_has_an_id, previous_is_of_another_slot
    cases = [(short, spoil, None) for spoil in spoils]
    cases += [(short, full_set_ends, 1), ([["big", 3 * SET + 1]], None, None), (BODY, None, 2)]
    for recipe, spoil, keep in cases:
        version = rogue.sign(rogue.next_slot(), None, recipe, spoil, valid=False)
        rogue.serve(version._replace(sets=version.sets[:keep]))
        rogue.broadcast(version.sets[:keep])
        for node in cluster.nodes:
            node.fetch(version.block)
    cluster.root = rogue.lead(None, [["largest", 3 * SET]]).block


def test_forgeries_are_dropped_and_counted_and_do_not_spoil_the_true_block(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[0], coding="32:32").start()
    rogue, leader, victim = cluster.rogue, cluster.nodes[0], cluster.nodes[1]
    elsewhere = Rules(cluster.file | dict(cluster="00" * 32))

    def forge_and_publish():
        slot = cluster.next_slot(leader, after=1)
        true = flat(shreds.cut(cluster.rules, cluster.keys[0], slot, None, payload(BODY)))
        forged = flat(shreds.cut(cluster.rules, rogue.key, slot, None, b"wrong leader"))
        as_the_leader = shreds.in_the_name_of(cluster.key(0))
        forged += flat(shreds.cut(cluster.rules, rogue.key, slot, None, b"forged", as_the_leader))
        forged += flat(shreds.cut(elsewhere, cluster.keys[0], slot, None, b"wrong cluster"))
        forged += [replace(shred, signature=flip(shred.signature, 5)) for shred in true]
        forged += [shreds.Shred.parse(flip(bytes(shred), 1200)) for shred in true]
        sleep_until(cluster.rules.start_of(slot) - 1)

        def forge():
            for node in cluster.nodes[1:]:
                # One true shred makes the header known, so that a lazy node would trust the rest.
                rogue.send(node.index, true[:1] + forged)
                for shred in true:
                    link = rogue.links[node.index]
                    rogue.raw(node.index, flip(link.seal(wire.TREE, shred), 1200))
                    rogue.raw(node.index, flip(link.seal(wire.BARE + 1, shred.bare), 1000))

        # A leader that has seen a true shred of its slot will not begin it.
        return leader.publish(slot, None, BODY, before_data=forge).block

    began = time.monotonic()
    cluster.root = wait_for(forge_and_publish, "the leader to publish")
    cluster.wait_complete(cluster.root)
    assert victim.counter("unauthenticated") > 0
    # The size of a burst is not promised; two seconds' worth is allowed.
    assert 0 < victim.counter("bad_signature") <= 10 * (time.monotonic() - began + 2)


def test_a_strangers_datagrams_cost_no_signature_check(make_cluster):
    cluster = make_cluster([1000] * 3, rogue=True, leaders=[2], coding="32:32").start()
    rogue, node, chance = cluster.rogue, cluster.nodes[0], random.Random(4)
    stranger = wire.Link(cluster.rules.id, SigningKey(b"\7" * 32), cluster.key(0))
    slot = rogue.next_slot()
    # Truly signed, and so refused only for the hop that it comes by.
    true = flat(shreds.cut(cluster.rules, rogue.key, slot, None, payload(BODY)))
    sealed = rogue.links[0].seal(wire.TREE, true[0])
    junk = [stranger.seal(wire.TREE, shred) for shred in true]
    junk += [stranger.seal(wire.BARE, shred.bare) for shred in true]
    junk += [sealed[:10] + datagram[10:] for datagram in junk]
    junk += [rogue.links[1].seal(wire.TREE, shred) for shred in true]
    junk += [flip(sealed, at) for at in range(len(sealed))]
    junk += [sealed[:length] for length in range(len(sealed))] + [sealed + b"\0", sealed * 40]
    junk += [sealed[:2] + chance.randbytes(chance.randrange(1500)) for _ in range(1000)]
    rogue.wait_live(slot)
    for at, datagram in enumerate(junk):
        rogue.raw(0, datagram)
        time.sleep(0 if at % 50 else 0.005)
    wait_for(lambda: node.told("missing", slot), "the slot to be missing")
    assert node.counter("signature_checks") == 0
    assert node.counter("unauthenticated") > 0 and node.counter("malformed") > 0


def test_late_and_replayed_shreds_change_nothing(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[3], coding="32:32").start()
    rogue = cluster.rogue
    loser, winner = rogue.lead(None, BODY), rogue.lead(None, [["winner", 2 * SET]])

    def replay():
        for node in cluster.nodes:
            for kind in wire.TREE, wire.ANSWER, wire.HALF_PROOF, wire.LATER_WAVE, wire.PUSH:
                rogue.send(node.index, flat(loser.sets + winner.sets), kind)
            rogue.send(node.index, [s.bare for s in flat(loser.sets + winner.sets)], wire.BARE)
            # Also what the nodes said: back at themselves, and at each other.
            for heard in rogue.heard[-200:]:
                rogue.raw(node.index, heard.datagram)
        time.sleep(0.5)
        for node in cluster.nodes:
            assert node.read(winner.block).code == "OK"
            assert len(node.told("complete")) == len(node.blocks("complete")) == 2
            assert not node.told("equivocation")

    replay()
    sleep_until(cluster.rules.start_of(slot_of(winner.block)))
    cluster.finalize(winner.block)
    replay()
    for node in cluster.nodes:
        node.restart_alone()
        rogue.send(node.index, flat(loser.sets + winner.sets))


@pytest.mark.parametrize("stake", [1000, 100_000])
def test_a_peer_that_answers_with_lies_only_costs_time(make_cluster, stake):
    cluster = make_cluster([1000] * 4 + [stake], rogue=True, leaders=range(4), coding="32:32")
    rogue, chance = cluster.rogue, random.Random(5)
    honest_answer = rogue.answer

    def lie(asker, request, nonce, rest):
        slot = int.from_bytes(rest[:8], "little")
        if request == wire.ASK_STATUS:
            latest = max(0, cluster.slot())
            tip = wire.u64(latest) + shreds.id_in(latest, chance.randbytes(32))
            rogue.say(asker, wire.TIP, nonce, cluster.rules.settings_digest() + tip)
        elif request in (wire.ASK_SHREDS, wire.ASK_HEADERS, wire.ASK_TAIL):
            forged = shreds.cut(cluster.rules, rogue.key, slot, None, chance.randbytes(9))[0]
            rogue.send(asker, forged[:3], wire.ANSWER)
            rogue.say(asker, wire.HEADERS, nonce, bytes(forged[0].header))
        else:
            honest_answer(asker, request, nonce, rest)

    rogue.answer = lie
    cluster.start()
    with Ledger(cluster, 200_000, quorum=3) as ledger:
        ledger.wait_for_progress()
        cluster.nodes[0].kill()
        ledger.wait_for_progress(10)
        cluster.nodes[0].start()
        ledger.wait_for_progress()


def test_a_flooding_leader_grows_neither_memory_nor_disk_and_stops_no_honest_block(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=range(4), coding="32:32").start()
    rogue, chance = cluster.rogue, random.Random(6)
    full = shreds.encode(bytes(SET), 32, 32)
    kinds = [wire.TREE, wire.TREE, wire.ANSWER, wire.HALF_PROOF] * 2
    kinds += [wire.TREE + 3, wire.LATER_WAVE, wire.BARE, wire.PUSH]

    def signed_set(slot, number):
        fields = dict(slot=slot, parent_slot=max(0, slot - 1), number=number, k=32, r=32)
        previous = shreds.id_in(slot if number else fields["parent_slot"], chance.randbytes(32))
        fields |= dict(length=SET, last=0, previous=previous)
        return shreds.sign_set(rogue.key, cluster.rules.id, full, **fields)

    with Ledger(cluster, 200_000, quorum=3) as ledger:
        sent = 0
        while sent < (300_000 if CORES >= 16 else 100_000):
            own = cluster.next_slot(rogue, after=-1)
            # Endless versions, orphans, far slots, and the slots of others.
            slot = chance.choice([own, own, own, own + 4 * chance.randrange(10**6), own + 1])
            burst = signed_set(slot, chance.randrange(200))[: chance.choice([1, 31, 32])]
            kind = chance.choice(kinds)
            rogue.send(0, [shred.bare for shred in burst] if kind == wire.BARE else burst, kind)
            junk = chance.randbytes(chance.choice([0, 8, 9, 40, 48, 73, 121, 242]))
            rogue.say(0, chance.randrange(14), rogue.nonce(), junk)
            sent += len(burst)
        ledger.wait_for_progress()
    victim, other = cluster.nodes[:2]
    stored = [bytes_in(node.data.rglob("*")) for node in (victim, other)]
    assert stored[0] < stored[1] + 32e6, f"of {sent // 1000} MB of junk, it kept {stored[0]} bytes"


def test_blocks_on_false_or_dead_parents_never_connect_and_are_dropped(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[3], coding="32:32").start()
    rogue = cluster.rogue
    old = rogue.lead(None, BODY)
    root = rogue.lead(old.block, BODY)
    tip = rogue.lead(root.block, BODY)
    sleep_until(cluster.rules.start_of(slot_of(root.block)))
    cluster.finalize(root.block)
    slot, block_id = unname(tip.block)
    parents = [
        None,
        old.block,
        name(slot, bytes(range(32))),
        name(slot, tip.sets[0][0].header.id),
        name(slot + 1, block_id),
        name(slot_of(root.block), block_id),
        name(slot, unname(root.block)[1]),
    ]
    strays = []
    for parent in parents:
        strays.append(rogue.sign(rogue.next_slot(), parent, BODY))
        rogue.serve(strays[-1])
        rogue.broadcast(strays[-1].sets)
    last = rogue.lead(tip.block, BODY)
    sleep_until(cluster.rules.start_of(slot_of(last.block)))
    for node in cluster.nodes:
        assert not node.blocks("connected") & {stray.block for stray in strays}
        assert not any(node.set_root(stray.block).rooted for stray in strays)
    cluster.finalize(last.block)


def sign_afresh(key, message):
    """A valid Ed25519 signature other than the usual one, from a random nonce."""
    sodium, reduce = bindings, bindings.crypto_core_ed25519_scalar_reduce
    secret = reduce(bytes(key.to_curve25519_private_key()) + bytes(32))
    nonce = reduce(os.urandom(64))
    point = sodium.crypto_scalarmult_ed25519_base_noclamp(nonce)
    challenge = reduce(sha512(point + bytes(key.verify_key) + message).digest())
    product = sodium.crypto_core_ed25519_scalar_mul(challenge, secret)
    return point + sodium.crypto_core_ed25519_scalar_add(nonce, product)


def test_one_header_under_many_signatures_is_one_version(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[3], coding="32:32").start()
    rogue = cluster.rogue
    version = rogue.sign(rogue.next_slot(), None, BODY)
    messages = [each_set[0].header.message(cluster.rules.id) for each_set in version.sets]
    sets = [
        [replace(shred, signature=sign_afresh(rogue.key, message)) for shred in each_set]
        for each_set, message in zip(version.sets, messages)
    ]
    assert shreds.verifies(cluster.key(3), messages[0], sets[0][0].signature)
    rogue.serve(version)
    rogue.broadcast(sets)
    sleep_until(cluster.rules.start_of(slot_of(version.block) + 2))
    cluster.root = version.block


@pytest.mark.paths("one_hop")
def test_a_map_that_the_leader_did_not_sign_is_not_taken(make_cluster):
    cluster = make_cluster([1000] * 4, rogue=True, leaders=[0, 3]).start()
    # The other leader must not announce a map of its own.
    cluster.nodes[0].kill()
    rogue, relay_map = cluster.rogue, maps.RelayMap(1, maps.Shape(2, 0), b"\xc1\x01\x01\xc1")
    slots = cluster.next_slot(cluster.nodes[0], 0.8), rogue.next_slot()
    rogue.wait_live(max(slots))
    answers = []
    for slot in slots:
        (part,) = maps.sign_map(cluster.rules.id, rogue.key, slot, relay_map)
        rogue.say(1, wire.RELAY_MAP, slot, bytes(part))
        nonce = rogue.nonce()
        rogue.say(1, wire.ASK_RELAY_MAP, nonce, wire.u64(slot) + b"\1")

        def answer():
            refused = rogue.messages_heard(wire.NOTHING, nonce)
            return "taken" if part in rogue.parts else refused and "refused"

        answers.append(wait_for(answer, "an answer about the map"))
    assert answers == ["refused", "taken"]


def test_a_leader_that_signs_nonsense_for_maps_spoils_only_its_own_slots(make_cluster):
    cluster = make_cluster([1000] * 8, rogue=True, leaders=[7], coding="32:32").start()
    rogue, chance = cluster.rogue, random.Random(9)
    rogue.lead(None, BODY)
    for _ in range(8):
        version = rogue.sign(rogue.next_slot(), None, BODY)
        slot = slot_of(version.block)
        rogue.serve(version)
        rogue.wait_live(slot)
        for map_id, node in itertools.product(range(1, 7), cluster.nodes):
            shape = maps.Shape(*chance.choices([0, 1, 2, 65535], k=2), chance.randrange(4))
            members = chance.choice([8, 8, 8, 8, 0, 7, 9, 1_000_000])
            kinds = chance.sample([0, 1, 0x3F, 0x41, 0x80, 0xC0, 0xC1, 0xFF], 2)
            assignments = bytes(chance.choices(kinds, k=8) if members == 8 else members)
            relay_map = maps.RelayMap(map_id, shape, assignments)
            (part,) = maps.sign_map(cluster.rules.id, rogue.key, slot, relay_map)
            if chance.random() < 0.1:
                part = replace(part, deflated=chance.randbytes(20)).signed(
                    cluster.rules.id, rogue.key
                )
            rogue.say(node.index, wire.RELAY_MAP, slot, bytes(part))
            rogue.send(node.index, chance.sample(flat(version.sets), 20), wire.TREE + map_id)
    cluster.root = rogue.lead(None, BODY).block


def test_a_node_keeps_its_promise_under_a_flood_of_junk(make_cluster, benchmark):
    """Besides the flood and the loss, one validator of eight answers probes and relays nothing."""
    cluster = make_cluster([1000] * 8, rogue=True, leaders=range(7)).start()
    cluster.reads_at_once = not benchmark
    if benchmark:
        # Checking 30,000 shreds a second would leave the client no time to publish or listen.
        cluster.network.thin_shreds(cluster.rogue.index)
    cluster.network.lose(15)
    victim, block_bytes = cluster.nodes[0], 8_000_000 if benchmark else 200_000
    with Flood(cluster, victim, 300_000 if benchmark else 1000 * min(CORES, 32)):
        with Ledger(cluster, block_bytes, quorum=5, lag=10, varied=False) as ledger:
            wait_for(lambda: len(ledger.slots) >= (50 if benchmark else 25), "the slots")
            ledger.wait_for_progress(1)
        time.sleep(2)
    cluster.record.note("measure", nodes=[0], slots=ledger.slots, within=1, repair=False)
    counted = cluster.network.counters()
    assert counted["lost"] / counted["seen"] > 0.12, "the kernel did not drop enough"


def test_a_quarter_of_the_stake_neither_makes_a_node_ready_nor_keeps_it_from_that(make_cluster):
    """First it alone vouches for an empty chain. Then it names tips that it never serves."""
    cluster = make_cluster([1000] * 4, rogue=True, leaders=range(3), coding="32:32").start()
    rogue, node, chance = cluster.rogue, cluster.nodes[0], random.Random(7)
    block = cluster.publish(node, None, BODY)
    cluster.wait_complete(block)
    cluster.finalize(block)
    for other in cluster.nodes[1:]:
        other.kill()
    node.restart_on("empty")
    time.sleep(3)
    assert node.status().not_ready == pb.NOT_READY_UNCONFIRMED
    assert not node.told("ready") and node.read(block).code == "UNAVAILABLE"
    honest_answer = rogue.answer

    def lie(asker, request, nonce, rest):
        if request != wire.ASK_STATUS:
            return honest_answer(asker, request, nonce, rest)
        tip = wire.u64(cluster.slot()) + shreds.id_in(cluster.slot(), chance.randbytes(32))
        rogue.say(asker, wire.TIP, nonce, cluster.rules.settings_digest() + tip)

    rogue.answer = lie
    for other in cluster.nodes[1:]:
        other.start()
        other.set_root(block)
    for honest in cluster.nodes:
        honest.wait_ready()
    assert node.read(block).code == "OK"
