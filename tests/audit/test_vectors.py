"""The document is enough: an implementation made from it alone gives the golden vectors."""

import json
import struct
from pathlib import Path

import pytest
from blake3 import blake3
from nacl.bindings import crypto_shorthash_siphash24
from nacl.signing import SigningKey

from spec import coding, duty, maps, shreds, wire
from spec.cluster import Rules
from spec.trees import Trees

VECTORS = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text())
RULES = Rules(VECTORS["validator_file"])
KEYS = [SigningKey(bytes.fromhex(seed)) for seed in VECTORS["test_only_key_seeds"]]
SLOT = VECTORS["block"]["slot"]
PARENT = VECTORS["block"]["parent"]["slot"], bytes.fromhex(VECTORS["block"]["parent"]["id"])
LEADER = KEYS[RULES.leader(SLOT)]
NONCE, CHALLENGE = 0x0102030405060708, wire.u64(0x1112131415161718)
COOKIE = 0x2122232425262728
PROOF = bytes.fromhex(VECTORS["proof_against_an_empty_version"])


@pytest.fixture(scope="module")
def sets():
    data = bytes(i % 251 for i in range(VECTORS["block"]["len"]))
    return shreds.cut(RULES, LEADER, SLOT, PARENT, data)


def test_the_schedule_matches():
    assert [RULES.leader(slot) for slot in range(16)] == VECTORS["leaders_of_slots_0_to_15"]


def test_landmarks_links_and_budgets_match():
    assert RULES.landmarks() == VECTORS["landmarks"]
    assert RULES.common_link() == VECTORS["common_link_mbit"]
    assert duty.budgets(RULES) == VECTORS["budgets_before_stretching"]


def test_headers_and_so_every_recovery_payload_match(sets):
    assert [bytes(s[0].header).hex() for s in sets] == VECTORS["headers"]
    assert [s[0].header.id.hex() for s in sets] == VECTORS["set_ids"]


def test_datagrams_match(sets):
    link = wire.Link(RULES.id, LEADER, RULES.members[11].key)
    assert VECTORS["from_the_leader_to_validator_11"] == {
        "pair_key": link.pair_key.hex(),
        "probe": link.seal(wire.MESSAGE, wire.message(wire.PROBE, NONCE, wire.probe(CHALLENGE))).hex(),
        "set_0_shred_200_under_map_0": link.seal(wire.TREE, sets[0][200]).hex(),
        "set_1_shred_8_under_map_7": link.seal(wire.TREE + 7, sets[1][8]).hex(),
        "set_1_shred_11_bare_under_map_1": link.seal(wire.BARE + 1, sets[1][11].bare).hex(),
        "set_1_shred_20_as_an_answer": link.seal(wire.ANSWER, sets[1][20]).hex(),
        "set_1_shred_21_to_compare": link.seal(wire.HALF_PROOF, sets[1][21]).hex(),
        "set_1_shred_22_in_a_feed": link.seal(wire.FEED, sets[1][22]).hex(),
        "set_1_shred_22_from_a_partner": link.seal(0x25, sets[1][22]).hex(),
    }


def test_numbered_datagrams_match(sets):
    link = wire.Link(RULES.id, LEADER, RULES.members[11].key)
    ends, time = (0x21222324, 0x31323334), 0x41424344
    bare = [link.frame(wire.BARE + 1, sets[0][index].bare) for index in (1, 2)]
    front, back = wire.halves(link.frame(wire.PUSH, sets[0][3]))
    packed = [*bare, wire.message(wire.NOTHING, NONCE)]
    assert VECTORS["numbered_from_the_leader_to_validator_11"] == {
        "two_bare_shreds_and_a_message": link.pack(packed, 0, ends, 0, time).hex(),
        "halves_of_set_0_shred_3_from_a_partner": [
            link.pack([half], 0, ends, number, time).hex()
            for number, half in enumerate([back, front, front], 1)
        ],
    }


def test_a_greeting_matches():
    link, serial = wire.GuestLink(RULES.id, LEADER, RULES.members[11].key, 4), 0x3132333435363738
    member = wire.Link(RULES.id, LEADER, link.peer)
    hello, nothing = link.hello(serial, CHALLENGE, member), wire.message(wire.NOTHING, serial)
    cookie = wire.greeting(wire.COOKIE, link.peer, hello[35:59], wire.u64(COOKIE))
    vector = dict(VECTORS["greeting_of_validator_11_by_the_leader"])
    from_upstream = bytes.fromhex(vector.pop("nothing_from_the_upstream"))
    assert link.open(from_upstream) == [(wire.MESSAGE, nothing)]
    assert wire.is_hello(RULES.id, link.own, hello, member)
    assert vector == {
        "pair_key": link.pair_key.hex(),
        "hello": hello.hex(),
        "cookie": cookie.hex(),
        "join": link.join(cookie, [("203.0.113.7", 0), ("2001:db8::1", 9000)]).hex(),
        "hello_without_a_tag": link.hello(serial, CHALLENGE).hex(),
        "join_that_is_not_bound": link.join(cookie).hex(),
        "nothing_from_the_follower": link.seal(wire.MESSAGE, nothing).hex(),
    }


def test_transport_keys_match():
    vector = VECTORS["with_transport_keys"]
    seeds = vector["test_only_transport_seeds_of_validators_0_and_11"]
    own, peer = (SigningKey(bytes.fromhex(seed)) for seed in seeds)
    names = [bytes(KEYS[n].verify_key) for n in (0, 11)]
    link = wire.Link(RULES.id, own, bytes(peer.verify_key), names)
    probe = link.seal(wire.MESSAGE, wire.message(wire.PROBE, NONCE, wire.probe(CHALLENGE)))
    assert link.pair_key.hex() == vector["pair_key"]
    assert probe.hex() == vector["probe_from_0_to_11"]


def test_messages_match():
    block = wire.u64(PARENT[0]) + PARENT[1]
    pair_key = wire.Link(RULES.id, KEYS[0], RULES.members[11].key).pair_key
    fingerprint = crypto_shorthash_siphash24(PARENT[1] + bytes([7, wire.SHOWN]), pair_key)[:4]
    report = wire.encode_report(wire.Report([0, 35, None, 900], 83, {2, 17}))
    shred = shreds.cut(RULES, LEADER, SLOT, PARENT, b"x")[0][0]
    header, signed = shred.header, bytes(shred.header) + shred.signature
    settings, epoch = RULES.settings_digest(), wire.u64(0) + RULES.epoch_digest()
    entry = struct.pack("<QIBB", 7, 0, 0, 13) + b"10.0.0.1:9000"
    books = struct.pack("<QIBB", 7, 0, 2, 13) + b"10.0.0.1:9000"

    def part(number, *counts):
        return wire.u64(2, 9) + CHALLENGE + struct.pack("<IIIBB", number, 2, 2**32 - 1, *counts)

    needs = bytes([2 * 33 + 1, *[7] * 32, 2, 0])
    status = struct.pack("<HHBB", 580, 40, 1, 0) + bytes([0, 4 * 1, 4 * 2 + 1, 4 * 3 + 3, 3]) + needs
    vote = wire.seal_vote(b"\6" * 16, b"\5" * 32, 10, 0x1112131415161718, struct.pack("<IB", 7, 1) + b"yes")
    made = {
        "probe": (wire.PROBE, NONCE, wire.probe(CHALLENGE)),
        "probe_for_a_report": (wire.PROBE, NONCE, wire.probe(CHALLENGE, 3)),
        "alive": (wire.ALIVE, NONCE, wire.alive(CHALLENGE, b"", 10, 5, 4)),
        "alive_at_0_35_unknown_900_ms": (wire.ALIVE, NONCE, wire.alive(CHALLENGE, report)),
        "ask_shreds": (wire.ASK_SHREDS, NONCE, wire.ask_shreds(*PARENT, wire.bits(b"\5" * 32), 7)),
        "ask_headers": (wire.ASK_HEADERS, NONCE, block + wire.u64(1)),
        "ask_any_tail": (70, NONCE, wire.u64(3) + b"\5" * 32),
        "ask_tail": (wire.ASK_TAIL, NONCE, wire.u64(3)),
        "ask_status": (wire.ASK_STATUS, NONCE, wire.u64(1, 2, 4)),
        "shown_header_of_the_block_x": (wire.SHOWN, 0, signed),
        "shown_half_with_that_header": (wire.SHOWN, 1, signed + PARENT[1]),
        "shown_fingerprint_of_the_parent_to_validator_11": (wire.SHOWN, 3, b"\3" + fingerprint),
        "shown_ask_headers_of_3_and_300": (wire.SHOWN, 4, b"\3\xa9\2"),
        "shown_ask_shreds": (wire.SHOWN, 5, b"\3"),
        "shown_lacking": (wire.SHOWN, 2, PARENT[1]),
        "receipt_of_1_to_5_for_a_link": (17, 2 << 32 | 1, struct.pack("<IIIB", 3, 4, 5, 1)),
        "nothing": (wire.NOTHING, NONCE),
        "clock": (wire.CLOCK, NONCE, wire.u64(1 << 63 | 0x1112131415161718, 9)),
        "headers_of_the_block_x": (wire.HEADERS, NONCE, bytes(header)),
        "tip": (wire.TIP, NONCE, settings + block + epoch),
        "no_tip": (wire.TIP, NONCE, settings),
        "ask_relay_map": (wire.ASK_RELAY_MAP, NONCE, wire.u64(3) + b"\1"),
        "follow_with_95_percent": (wire.FOLLOW, NONCE, CHALLENGE + bytes([1, 95])),
        "offer_that_feeds_at_depth_2": (wire.OFFER, NONCE, CHALLENGE + bytes([wire.HELD, 2])),
        "offer_of_nothing": (wire.OFFER, NONCE, CHALLENGE + bytes([wire.FULL, 16])),
        "path_probe_of_65_bytes_in_a_batch": (wire.PATH_PROBE, NONCE, struct.pack("<QBHH5x", 7, 2, 8972, 0)),
        "path_echo_of_65_bytes": (wire.PATH_ECHO, NONCE, struct.pack("<QBHH5x", 7, 0, 1232, 0)),
        "vote_to_all_of_topic_7_from_process_10_under_a_pair_key_of_sixes": (wire.VOTE, NONCE, wire.u64(9) + vote),
        "last_part_of_1025_times_8_with_2_to_spare": (wire.PART, NONCE, wire.parts(b"\10" * 1025, 2)[-1]),
        "spare_seats_of_stripes_0_and_9": (38, NONCE, wire.u64(0x201)),
        "book_slots_3_and_5_in_term_2": (60, NONCE, wire.u64(2) + CHALLENGE + wire.u64(3, 5)),
        "booked_the_first_and_refused_the_second": (61, NONCE, CHALLENGE + wire.u64(1, 2)),
        "roll_of_file_2_that_knows_files_3_and_4": (62, NONCE, b"\0" + CHALLENGE + wire.u64(2, 3, 4, 5, 6)),
        "recall_of_epoch_2": (62, NONCE, b"\1" + b"\5" * 32 + wire.u64(2)),
        "recalled_slot_5_above_3": (62, NONCE, b"\2" + b"\5" * 32 + wire.u64(2, 3, 5) + CHALLENGE),
        "release_of_slot_5": (62, NONCE, b"\4" + wire.u64(5) + CHALLENGE),
        "released": (62, NONCE, b"\5"),
        "trace_after_2_hops": (26, NONCE, CHALLENGE + b"\2"),
        "moved_to_10_0_0_1_port_9000": (27, NONCE, b"\5" * 32 + bytes(10) + b"\xff\xff\x0a\0\0\1" + struct.pack("<H", 9000)),
        "ask_lag": (18, NONCE, bytes(2)),
        "lag_of_300_ms": (19, NONCE, struct.pack("<H", 300)),
        "ask_decided": (22, NONCE),
        "decided_700_ms_ago": (23, NONCE, b"\2" + PARENT[1] + wire.u64(700, 2, 9) + CHALLENGE),
        "ask_epoch_parts_32_and_34": (24, NONCE, wire.u64(2) + struct.pack("<II", 32, 5)),
        "epoch_part_with_a_validator": (25, NONCE, part(0, 1, 0) + b"\5" * 32 + entry),
        "epoch_part_with_a_validator_that_books": (25, NONCE, part(0, 1, 0) + b"\5" * 32 + books),
        "epoch_part_with_later_fields": (25, NONCE, part(1, 0, 1) + b"\5" * 32 + struct.pack("<QIQ", 5, 200, 6)),
        "epoch_part_with_a_leader": (25, NONCE, part(1, 0, 1) + b"\5" * 32),
        "status_done_with_slots_1_and_2_and_short_of_sets_3_and_5_of_slot_3": (30, 8, status),
    }
    assert {name: wire.message(*it).hex() for name, it in made.items()} == VECTORS["messages"]


def read_map(messages, members):
    """The compressed bytes are inputs. Given them, all the rest of each message is fixed."""
    parts = [maps.Part.parse(*wire.split_message(bytes.fromhex(m))[1:]) for m in messages]
    signed_here = (bytes(part.signed(RULES.id, LEADER)) for part in parts)
    assert [wire.message(wire.RELAY_MAP, SLOT, rest).hex() for rest in signed_here] == messages
    return maps.join(parts, members)


def test_a_map_in_two_parts_matches():
    vector = VECTORS["map_in_two_parts"]
    expected = maps.RelayMap(1, maps.Shape(39, 200), blake3().digest(vector["members"]))
    assert read_map(vector["parts"], vector["members"]) == expected
    assert maps.join(maps.sign_map(RULES.id, LEADER, SLOT, expected, 2), 1501) == expected


@pytest.mark.parametrize("wave", VECTORS["waves_of_slot_5"], ids=lambda wave: wave["shows"])
def test_trees_match(wave):
    trees = Trees(RULES, 5, read_map(wave["parts"], len(KEYS)) if wave["parts"] else None)
    assert trees.map.id == wave["id"]
    assert trees.duty.head_chance == wave["head_chance"]
    assert trees.duty.relay_chance == wave["relay_chance"]
    for k, certain in wave["certain_shreds_by_k"].items():
        shape = coding.shape(1024 * int(k), RULES.coding)
        assert trees.map.shape.certain(RULES, *shape) == certain
    for vector in wave["trees"]:
        tree = trees.tree(vector["set"], vector["index"])
        assert (tree.parents, sorted(tree.with_duty)) == (vector["parents"], vector["with_duty"])


def test_the_proof_matches(sets):
    first, second = shreds.check_proof(RULES, PROOF)
    assert first == sets[0][first.index]
    assert shreds.make_proof(first, second) == PROOF


def test_the_proof_with_headers_matches_and_needs_every_byte_of_them(sets):
    proof = bytes.fromhex(VECTORS["proof_with_headers"])
    first, second = shreds.check_proof(RULES, proof)
    headers = b"".join(bytes(each.header) + each.signature for each in (sets[1][0], second))
    assert first == sets[0][0] and proof == b"\3" + headers + PROOF[1:]
    for at in range(1 + len(headers)):
        with pytest.raises(shreds.Malformed):
            shreds.check_proof(RULES, proof[:at] + bytes([proof[at] ^ 1]) + proof[at + 1 :])


def test_a_proof_with_any_byte_changed_is_refused():
    # The payloads of an empty set are all alike, so another index names another true shred.
    index_of_the_empty = 3 + int.from_bytes(PROOF[1:3], "little") + shreds.INDEX_AT
    for at in set(range(len(PROOF))) - {index_of_the_empty}:
        with pytest.raises(shreds.Malformed):
            shreds.check_proof(RULES, PROOF[:at] + bytes([PROOF[at] ^ 1]) + PROOF[at + 1 :])
