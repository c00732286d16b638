"""Shows that each rule can fail, by falsifying one entry of a storm's sound record at a time."""

from storm import rules


def _plants(record):
    """The rule that must notice, the entry, and what is changed in it."""

    def find(op, condition=lambda e: True):
        return next(e for e in reversed(record.all[op]) if e.host == 1 and condition(e))

    status, whole = find("status"), find("range", lambda e: e.is_last)
    final = find("complete", lambda e: e.block in record.final and e.signer not in record.cheats)
    rival = "00" * 24 + final.block[48:]
    parted = next(e for e in record.all["parted"] if e.t - e.began > 2)
    far = next(e for e in reversed(record.all["verified"]) if e.host in parted.side)
    got = {e.hash for e in record.all["message"]}
    delivered = find("was_sent", lambda e: e.hash in got and e.method == "Ask" and e.code == "OK")
    (halt,) = record.all["halt"]
    offers = record.all["offer"] if record.file["schedule"] == "clock" else record.all["call"]
    last_offer = next(
        e for e in reversed(offers) if e.t < halt.t - 2 and e.method in (None, "OpenSlot")
    )
    empty = [""] * record.lanes
    yield rules.blocks_are_the_signed_bytes, find("bytes"), {"hash": "other"}
    yield rules.blocks_are_the_signed_bytes, final, {"length": final.length + 1}
    yield rules.no_slot_is_signed_twice, final, {"block": rival}
    yield rules.two_versions_are_proved_everywhere_for_good, find("proofs"), {"places": []}
    yield rules.two_versions_are_proved_everywhere_for_good, find("equivocation"), {"proof": "02"}
    yield (
        rules.completed_blocks_stay,
        find("read", lambda e: e.asked in record.final),
        {"code": "NOT_FOUND"},
    )
    yield rules.completed_blocks_stay, find("pruned"), {"block": final.block}
    yield rules.roots_are_final_in_order_and_stay, status, {"roots": empty}
    yield rules.roots_are_final_in_order_and_stay, find("rooted"), {"block": rival}
    yield rules.epochs_stay, status, {"epochs": [0]}
    yield rules.a_node_that_is_behind_is_not_ready, status, {"ready": True}
    yield rules.a_range_is_whole_or_fails, whole, {"blocks": whole.blocks[1:]}
    yield rules.a_range_is_whole_or_fails, whole, {"blocks": [], "code": "OUT_OF_RANGE"}
    yield rules.forgetting_is_durable_and_takes_no_more, status, {"starts": status.roots}
    yield rules.forgetting_is_durable_and_takes_no_more, find("forgot"), {"code": "OK"}
    yield (
        rules.messages_and_votes_are_true_and_come_once,
        find("message"),
        {"hash": record.all["message"][0].hash},
    )
    yield rules.messages_and_votes_are_true_and_come_once, find("vote"), {"sender": "other"}
    yield rules.a_senders_answer_is_true, delivered, {"answer": "other"}
    yield rules.a_senders_answer_is_true, delivered, {"marks": ["kestrel-not-delivered"]}
    yield rules.only_a_stop_ends_a_node_a_stream_or_a_valid_call, find("stop"), {"had_ended": 101}
    yield rules.every_slot_gets_a_verdict, last_offer, {"place": 10**9, "slot": 10**9}
    yield rules.the_faults_bite, parted, {"began": 0, "t": far.t + 1}


def unnoticed(entries):
    """The planted faults that no rule notices."""
    for check, entry, changes in list(_plants(rules.Record(entries))):
        planted = [rules.Entry(e | changes) if e is entry else e for e in entries]
        if not any(check(rules.Record(planted))):
            yield f"{check.__name__} did not notice {changes}"
