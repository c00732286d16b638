"""Checks that the shreds and maps which reached the dishonest validator are their leaders'."""

from collections import Counter, defaultdict

from checker.record import payload, slot_of
from spec import coding, shreds, wire


def flaws(rules, record, heard, parts):
    """Counts what is wrong with the whole shreds, the bare shreds and the parts of maps."""

    def leader(slot):
        return rules.leader_key(slot)

    # A node that lacks a slot's leader may take another key's block by its id. It then shows it to
    # a few peers (E4), but sends it down no tree unless consensus has finalized it.
    usurped = {e.block for e in record[:] if e.op == "signed" and e.usurped}
    finalized = {e.block for e in record[:] if e.op == "ask_root"}
    shown, sent = set(map(slot_of, usurped)), set(map(slot_of, usurped & finalized))
    shown |= {e.slot for e in record[:] if e.kind == "unconfirmed_proof"}

    def signer(header, kind):
        taken_by_id = header.slot in (shown if kind == wire.HALF_PROOF else sent)
        return header.signer if taken_by_id else leader(header.slot)

    whole = [h for h in heard if h.kind in wire.WHOLE]
    signed = {(h.body.header, h.body.signature, signer(h.body.header, h.kind)) for h in whole}
    bare = {h.body for h in heard if h.kind in wire.ALL_BARE}
    found = {
        "shreds that their slot's leader did not sign": sum(
            not shreds.verifies(key, header.message(rules.id), signature)
            for header, signature, key in signed
        ),
        "bare shreds of no block that their slot's leader was given": sum(
            _count_false(rules, record, {header for header, *_ in signed}, bare)
        ),
        "relay maps that their slot's leader did not sign": sum(
            not part.is_signed_by(rules.id, leader(part.slot)) for part in parts
        ),
    }
    return +Counter(found)


def _count_false(rules, record, headers, bare):
    """For each slot, the bare shreds whose payload or set id is not that of a recorded block."""
    recipes, ids, by_slot = defaultdict(list), defaultdict(set), defaultdict(list)
    for entry in record[:]:
        if entry.op in ("signed", "published"):
            recipes[slot_of(entry.block) if entry.op == "signed" else entry.slot] += [entry.recipe]
    for header in headers:
        ids[header.slot, header.number].add(header.id)
    for shred in bare:
        by_slot[shred.slot].append(shred)
    for slot, some in by_slot.items():
        blocks = [payload(recipe) for recipe in recipes[slot]]
        yield sum(
            shred.set_id not in (ids[slot, shred.number] or {shred.set_id})
            or all(_payload_at(rules, block, shred) != shred.payload for block in blocks)
            for shred in some
        )


def _payload_at(rules, block, place):
    piece = block[place.number * rules.set_bytes : (place.number + 1) * rules.set_bytes]
    k, r = coding.shape(len(piece), rules.coding)
    data = shreds.data_payloads(piece, k)
    return data[place.index] if place.index < k else coding.recovery(data, r, [place.index - k])[0]
