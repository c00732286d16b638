"""1280: two running copies of a validator that books never hear each other, while they and their peers are wiped, paused and split.

Slots follow the clock, or with --consensus they do not. With --unbooked the validator does not book, and a slot is soon signed twice.
The control has one copy.
"""

import os
import random
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

import keysrig as rig

SECONDS = 40


def trial(folder: Path) -> tuple[bool, str]:
    def wipe(host: rig.Host) -> None:
        shutil.rmtree(host.folder / "data")
        host.cli("format")

    def split(pairs: list[tuple[rig.Host, rig.Host]]) -> None:
        cuts = "".join(f"udp sport {a.port} udp dport {b.port} drop; " for pair in pairs for a, b in (pair, pair[::-1]))
        loss = "meta l4proto udp numgen random mod 100 < 15 drop;"
        rig.nft(f"flush ruleset\ntable inet t {{ chain c {{ type filter hook input priority 0; {cuts}{loss} }}; }}")

    def propose(host: rig.Host, slot: int) -> None:
        if net.is_consensus:
            host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(net.keys[net.leader(slot)])))
        if (host is first or (host is copy and not rig.CONTROL)) and net.leader(slot) == 0 and host.publish(slot, None, os.urandom(100))[0] == "OK":
            signers[slot].append(host.index)

    def lead() -> None:
        while True:
            slot = max(net.slot() + 1, 0)
            time.sleep(max(0, net.start_of(slot) - time.time()))
            if net.leader(slot) == 0:
                signers[slot] = []
            for host in net.hosts:
                threading.Thread(target=propose, args=[host, slot], daemon=True).start()

    options = ["--slot-ms", 200, "--block-size", 10_000, *["--consensus-slots"] * ("--consensus" in sys.argv)]
    net, dice = rig.Net(folder, 4, followers=1, options=options), random.Random(1)
    first, *peers, copy = net.hosts
    signers: dict[int, list[int]] = {}
    if "--unbooked" not in sys.argv:
        net.book()
    shutil.copy(first.folder / "node.key", copy.folder / "node.key")
    copy.edit("bind = ", "public_address = ")
    copy.drop("upstreams")
    split([(first, copy)])
    rig.start_unaware(*net.hosts)
    threading.Thread(target=lead, daemon=True).start()
    end = time.time() + SECONDS
    while time.time() < end:
        time.sleep(dice.uniform(1, 4))
        fault, twin = dice.choice(["wipe", "wipe", "peer", "pause", "split", "split"]), dice.choice([first, copy])
        if fault in ("wipe", "peer"):
            host = twin if fault == "wipe" else dice.choice(peers)
            host.stop(signal.SIGKILL)
            wipe(host)
            rig.start_unaware(host)
        elif fault == "pause":
            twin.process.send_signal(signal.SIGSTOP)
            time.sleep(dice.uniform(0.5, 3))
            twin.process.send_signal(signal.SIGCONT)
        else:
            split([(first, copy), *((dice.choice([first, copy]), it) for it in peers)])
    return net.judge(dict(signers))


rig.main(trial)
