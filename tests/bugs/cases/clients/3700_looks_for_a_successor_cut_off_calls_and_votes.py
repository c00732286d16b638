"""After a failover, a follower that calls the validator has its own calls and votes cut off every few seconds.

The follower names the validator and its spare as upstreams, and reads votes. The validator is killed, and the spare takes over.
Once all is quiet again, the follower asks the validator questions for 20 s, which are answered after 0.3 s. Nothing fails meanwhile.

    --control    there is no failover
    --no-votes   the follower reads no votes, and so has one connection less
"""

import shutil
import sys
import time
from collections import Counter

from rig import CONTROL, background, cluster, ending, outcome, pb, run, until


def main():
    old, *others, spare, follower = cluster("--nodes", 3, "--followers", 2, "--book-slots")
    shutil.copy(old.folder / "node.key", spare.folder / "validator.key")
    text = spare.config.read_text().replace("key_file", "spare_key_file").replace("bind =", "public_address =")
    spare.config.write_text(f"key_file = 'validator.key'\n{text}\n[feed]\nanyone_up_to = 2\n")
    follower.set("upstreams", [f"127.0.0.1:{it.port}" for it in (old, spare)])
    for node in (old, *others, spare, follower):
        node.start()
    until(lambda: follower.status().feed.upstreams_answering == 2, 20, "both upstreams")
    host = old if CONTROL else spare
    if not CONTROL:
        old.stop()
        assert spare.cli("take-over").returncode == 0
        until(lambda: follower.status().feed.upstream_address == f"127.0.0.1:{spare.port}", 20, "the new host's feed")

    def answer(stream):
        for it in stream:
            time.sleep(0.3)
            outcome(lambda it=it: host.call("Answer", pb.AnswerRequest(question=it.question, data=b"yes")))

    questions, votes, reads = host.open("Listen", pb.ListenRequest(topic=1)), [], "--no-votes" not in sys.argv
    background(outcome, lambda: answer(questions))

    def vote(data):
        others[0].call("SendVote", pb.SendVoteRequest(topic=1, data=data))

    if reads:
        stream = follower.open("StreamVotes", pb.StreamVotesRequest(topic=1, from_upstreams=True))
        background(outcome, lambda: [votes.append(it) for it in stream])
        until(lambda: vote(b"early") or votes, 30, "the first vote")
    until(lambda: ending(follower.ask(old, 1, b"early", 2))[0] == "OK", 20, "the first answer")

    def keep_voting():
        for number in range(1000):
            vote(b"%d" % number)
            time.sleep(0.02)

    voting, ends = background(keep_voting), Counter()
    while voting.is_alive():
        call = follower.ask(old, 1, b"question")
        ends[ending(call)[0], (call.details() or "")[-66:]] += 1
    time.sleep(1)
    lost = 1000 - len({it.data for it in votes} - {b"early"}) if reads else 0
    failed = sum(count for (code, _), count in ends.items() if code != "OK")
    print(f"questions: {dict(ends)}\nvotes: {lost} of 1000 lost, and `missed` adds up to {sum(it.missed for it in votes)}")
    if failed or lost:
        return f"on a sound network, {failed} of {ends.total()} calls failed and {lost} of 1000 votes were lost"


run(main)
