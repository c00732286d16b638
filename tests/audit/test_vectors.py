"""The document is enough: an implementation made from it alone gives the golden vectors."""

import json
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from spec import shreds, wire
from spec.cluster import Rules
from spec.trees import Trees

VECTORS = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text())
RULES = Rules(VECTORS["validator_file"])
KEYS = [SigningKey(bytes.fromhex(seed)) for seed in VECTORS["test_only_key_seeds"]]
SLOT = VECTORS["block"]["slot"]
PARENT = VECTORS["block"]["parent"]["slot"], bytes.fromhex(VECTORS["block"]["parent"]["id"])
LEADER = KEYS[RULES.leader(SLOT)]
NONCE = 0x0102030405060708
PROOF = bytes.fromhex(VECTORS["proof_against_an_empty_version"])


@pytest.fixture(scope="module")
def sets():
    data = bytes(i % 251 for i in range(VECTORS["block"]["len"]))
    return shreds.cut(RULES, LEADER, SLOT, PARENT, data)


def test_the_schedule_matches():
    assert [RULES.leader(slot) for slot in range(16)] == VECTORS["leaders_of_slots_0_to_15"]


def test_headers_and_so_every_recovery_payload_match(sets):
    assert [bytes(s[0].header).hex() for s in sets] == VECTORS["headers"]
    assert [s[0].header.id.hex() for s in sets] == VECTORS["set_ids"]


def test_datagrams_match(sets):
    link = wire.Link(RULES.id, LEADER, RULES.members[11].key)
    assert VECTORS["from_the_leader_to_validator_11"] == {
        "pair_key": link.pair_key.hex(),
        "probe": link.seal(wire.MESSAGE, wire.message(wire.PROBE, NONCE)).hex(),
        "set_0_shred_200": link.seal(wire.TREE, sets[0][200]).hex(),
        "set_1_shred_20": link.seal(wire.TREE, sets[1][20]).hex(),
        "set_1_shred_8": link.seal(wire.TREE, sets[1][8]).hex(),
    }


def test_messages_match():
    block = wire.u64(PARENT[0]) + PARENT[1]
    view = wire.encode_view({2, 9}, (), {1})
    signature = KEYS[0].sign(wire.view_to_sign(RULES.id, 3, 1, view)).signature
    header = shreds.cut(RULES, LEADER, SLOT, PARENT, b"x")[0][0].header
    made = [
        wire.message(wire.PROBE, NONCE),
        wire.message(wire.ALIVE, NONCE, (300).to_bytes(2, "little")),
        wire.message(wire.VIEW, 3, b"\1" + signature + view),
        wire.message(wire.ASK_SHREDS, NONCE, wire.ask_shreds(*PARENT, wire.bits(b"\5" * 32), 7)),
        wire.message(wire.ASK_HEADERS, NONCE, block + wire.u64(1)),
        wire.message(wire.ASK_TAIL, NONCE, wire.u64(3)),
        wire.message(wire.ASK_STATUS, NONCE, wire.u64(1, 2, 4)),
        wire.message(wire.NOTHING, NONCE),
        wire.message(wire.HEADERS, NONCE, bytes(header)),
        wire.message(wire.TIP, NONCE, b"\x01" + block),
        wire.message(wire.TIP, NONCE, b"\x00"),
        wire.message(wire.ASK_VIEW, NONCE, wire.u64(3) + b"\1"),
    ]
    assert [message.hex() for message in made] == VECTORS["messages"]


@pytest.mark.parametrize("tree", VECTORS["trees_of_slot_5"], ids=lambda tree: str(tree["index"]))
def test_trees_match(tree):
    audience = tree["reached"] if len(tree["reached"]) < len(KEYS) else None
    trees = Trees(RULES, 5, tree["down"], audience, tree["far"])
    assert trees.relay_chance == tree["relay_chance"]
    assert trees.head_chance == tree["head_chance"]
    assert trees.parents(tree["set"], tree["index"]) == tree["parents"]


def test_the_proof_matches(sets):
    first, second = shreds.check_proof(RULES, PROOF)
    assert first == sets[0][first.index]
    assert shreds.make_proof(first, second) == PROOF


def test_a_proof_with_any_byte_changed_is_refused():
    # The payloads of an empty set are all alike, so another index names another true shred.
    index_of_the_empty = 3 + int.from_bytes(PROOF[1:3], "little") + 121
    for at in set(range(len(PROOF))) - {index_of_the_empty}:
        with pytest.raises(shreds.Malformed):
            shreds.check_proof(RULES, PROOF[:at] + bytes([PROOF[at] ^ 1]) + PROOF[at + 1 :])
