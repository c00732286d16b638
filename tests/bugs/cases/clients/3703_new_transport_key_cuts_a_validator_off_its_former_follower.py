"""A validator that replaces its transport key can no longer exchange messages with a validator that once followed it.

The second epoch makes a follower a validator, which runs on with its config. The third gives its former upstream a separate
transport key, and that node is restarted with it, as the manual says. For 20 s, the two then send each other messages.

    --control   the upstream keeps its transport key
    --pinned    the follower has pinned the upstream's key
"""

import sys
import time
from collections import Counter
from types import SimpleNamespace

from rig import CONTROL, cluster, ending, kestrel, pb, run, until


def main():
    upstream, joiner = cluster("--nodes", 1, "--followers", 1, "--last-slot", 15)
    upstream.start()
    joiner.set("upstreams", [(f"{upstream.key.hex()}@" if "--pinned" in sys.argv else "") + f"127.0.0.1:{upstream.port}"])
    joiner.start()
    name, entry = SimpleNamespace(key=upstream.key), upstream.entry()
    if not CONTROL:
        entry.transport_key = bytes.fromhex(kestrel("keygen", upstream.folder / "new.key").stdout.decode().strip())
    until(lambda: joiner.status().feed.upstream_key == name.key, 5, "the feed")
    for node in (upstream, joiner):
        node.call("AddEpoch", pb.Epoch(first_slot=16, last_slot=35, validators=[upstream.entry(), joiner.entry()]))
        node.call("AddEpoch", pb.Epoch(first_slot=36, last_slot=100000, validators=[entry, joiner.entry()]))
    got = joiner.listen(1)
    upstream.listen(1)
    until(lambda: joiner.status().slot > 25, 30, "the second epoch")
    assert ending(joiner.send(name, 1, b"before"))[0] == ending(upstream.send(joiner, 1, b"before"))[0] == "OK"
    until(lambda: joiner.status().slot > 35, 30, "the third epoch")
    upstream.stop()
    if not CONTROL:
        upstream.set("key_file", "'new.key'")
        upstream.set("remote_signer", f"'{name.key.hex()}'")
    upstream.start().listen(1)
    votes = joiner.open("StreamVotes", pb.StreamVotesRequest(topic=1))
    time.sleep(5)
    upstream.call("SendVote", pb.SendVoteRequest(topic=1, data=b"vote"))
    assert next(votes).sender == name.key

    ends, end = Counter(), time.monotonic() + int(next((it[8:] for it in sys.argv if it.startswith("seconds=")), 20))
    while time.monotonic() < end:
        last = [joiner.send(name, 1, b"to"), upstream.send(joiner, 1, b"from")]
        ends.update((way, ending(it)[0], it.details().replace(name.key.hex(), "K").replace(joiner.key.hex(), "J")) for way, it in zip(("to", "from"), last))
        time.sleep(0.5)
    print(*ends.items(), sep="\n")
    if any(ending(it)[0] != "OK" for it in last) or not got[-1].is_validator:
        return f"two validators that exchange votes cannot exchange messages: {[ending(it)[0] for it in last]}"


run(main)
