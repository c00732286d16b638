"""A member without stake leaves 45,000 junk shreds for a coming slot at a node with 8 shards.

The leader's block comes whole, and waits too. The opening sets all free, and the shard's backlog drops those beyond its room.
The leader is paused for 2 s after it has sent the block, so that only what has waited counts.
With --control the junk is of another slot. $SHARDS and $JUNK set the two numbers. It is built on the rig of `core`.
"""

from lab import *

SHARDS, JUNK, ROUNDS = int(os.environ.get("SHARDS", 8)), int(os.environ.get("JUNK", 45_000)), 3


def main():
    net = Net([10, 10, 0], played=[2], schedule="consensus", link_mbit=1000, lanes=4, config=lambda n: f"shards = {SHARDS}" * (n == 0))
    net.start()
    (victim, leader), cheat, tip, outcomes = net.nodes, net.played[2], None, []
    time.sleep(1)
    for slot in range(1, 1 + ROUNDS):
        shred = cheat.sign((slot + 100 * CONTROL) * net.lanes, None, b"junk")[0][0]
        for nth in range(JUNK):
            cheat.send(0, [shreds.Shred.parse(bytes(shred)[:-1024] + os.urandom(1024))])
            if nth % 100 == 0:
                time.sleep(0.003)
        time.sleep(0.3)
        leader.open(slot, 1)
        tip = leader.publish(slot, tip, os.urandom(50_000))
        time.sleep(0.05)
        leader.process.send_signal(signal.SIGSTOP)
        began = time.time()
        victim.open(slot, 1)
        wait(lambda: victim.has(tip), 2)  # noqa: B023
        leader.process.send_signal(signal.SIGCONT)
        done = [it for it in victim.told("complete") if it.id == tip]
        outcomes.append((done[0].body.repaired, round(1000 * (done[0].at - began))) if done else (True, None))
    assert not victim.has_died(), victim.log()[-500:]
    assert victim.counters()["packet_unopened"] > 0.9 * JUNK * ROUNDS, "the junk did not arrive"
    repaired = sum(it[0] for it in outcomes)
    return repaired > 0, f"{repaired} of {ROUNDS} blocks did not complete from what had waited; they completed {[it[1] for it in outcomes]} ms after their openings"


run(main)
