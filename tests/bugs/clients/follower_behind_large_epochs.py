"""1051. With 2,000 members and an epoch at every slot of 400 ms, a follower of a trusted upstream is never ready.

That is bug 810 at the brief's size. All but one of the members have no stake and no process. Epochs are given 3 s ahead.

    --control   epochs of 10 slots
"""

import time

from rig import CONTROL, background, cluster, outcome, pb, run  # isort: skip
from nacl.signing import SigningKey

EPOCH_SLOTS = 10 if CONTROL else 1


def main() -> str | None:
    keys = [bytes(SigningKey.generate().verify_key) for _ in range(1999)]
    others = [pb.Validator(key=key, address=f"127.0.0.1:{24000 + n}") for n, key in enumerate(keys)]
    node, follower = cluster("--nodes", 1, "--followers", 1, "--last-slot", 15, "--max-block-bytes", 10_000)
    follower.trust(node.start())
    follower.start()

    def add_epochs() -> None:
        for slot in range(16, 10_000, EPOCH_SLOTS):
            while slot > node.status().slot + 8:
                time.sleep(0.02)
            members = [node.entry(1000 + slot), *others]
            node.call("AddEpoch", pb.Epoch(first_slot=slot, last_slot=slot + EPOCH_SLOTS - 1, validators=members))

    def lead() -> None:
        tip = None
        while True:
            code, block = outcome(lambda tip=tip: node.publish(node.status().slot + 1, tip, b"block"))
            if code == "OK":
                node.set_cut([tip := block])

    node.set_cut([None])
    background(add_epochs)
    background(lead)
    time.sleep(30)
    samples = []
    for _ in range(200):
        time.sleep(0.1)
        samples.append((node.status().current, follower.status()))
    upstream, current = sum(it[0] for it in samples), sum(it[1].current for it in samples)
    status = samples[-1][1]
    print(f"of 200 samples, the upstream was current in {upstream}, and the follower in {current}")
    print(f"it is in slot {status.slot}, its last epochs are {list(status.epochs)[-4:]}, its refusal is {status.feed.refusal!r}")
    assert upstream >= 180, "the validator did not keep up"
    return f"the follower says {pb.NotReady.Name(status.not_ready)} for good" if current < 100 else None


run(main)
