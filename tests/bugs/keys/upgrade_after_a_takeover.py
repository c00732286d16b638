"""940: a validator that runs on its spare under $RELEASED_KESTREL (cc66ecaa) is upgraded, in each way that docs/stability.md gives.

The first host has handed over and then lost its data folder, or it was down and only its signer has fenced it. The hosts cannot reach
each other. After the upgrade the first host must sign nothing that is not booked, and the spare must lead again.
"""

import os
import re
import shutil
import signal
from pathlib import Path

import keysrig as rig


def upgrade(folder: Path, has_signers: bool, books: bool) -> str | None:
    """Returns what is wrong."""

    def start(*hosts: rig.Host) -> None:
        rig.start_unaware(*hosts)
        for host in hosts:
            if has_signers and host is not peer:
                host.start_signer(net.signing_key(0))

    def stop(*hosts: rig.Host) -> None:
        for host in hosts:
            host.stop(signal.SIGKILL)
            if has_signers and host is not peer:
                host.stop_signer()

    def signers(slots: range) -> list[list[int]]:
        rig.until(lambda: not (first.status().signer_down or spare.status().signer_down), None, 3)
        found = list(net.race([first, spare], slots).values())
        print(f"signers: {has_signers}; books: {books}; the hosts that signed {slots}: {found}")
        return found

    new, rig.KESTREL = rig.KESTREL, os.environ["RELEASED_KESTREL"]
    options = ["--consensus-slots", "--last-slot", 99, *["--remote-signers"] * has_signers]
    net = rig.Net(folder, 2, followers=1, options=options)
    first, peer, spare = net.hosts
    net.make_spare(spare, books=False)
    start(*net.hosts)
    for host in first, spare:
        host.cli("status", "--wait", 20)
    if has_signers:
        stop(first)
        spare.cli("take-over")
    else:
        spare.cli("take-over", "--from", first.config)
        stop(first)
        shutil.rmtree(first.folder / "data")
        first.cli("format")
    assert net.race([spare], [2]) == {2: [spare.index]}
    stop(peer, spare)

    rig.KESTREL = new
    if has_signers:
        spare.start()
        rig.KESTREL = os.environ["RELEASED_KESTREL"]
        spare.start_signer(net.signing_key(0))
        assert spare.signer.wait(20) and "upgrade `kestrel sign`" in (spare.folder / "signer.log").read_text()
        rig.KESTREL = new
        spare.stop()
    rig.keep_apart(first, spare)
    start(*net.hosts)
    if any(signers(range(2, 8))):
        return "a slot that is not booked was signed"
    assert "books_slots = true" in spare.cli("status").said
    if books:
        members = re.findall(r"(?s)\[\[validator.*", net.file.read_text())[0].replace("\nstake", "\nbooks_slots = true\nstake", 1)
        (folder / "epoch.toml").write_text(f"first_slot = 100\nlast_slot = 999\n{members}")
        for host in net.hosts:
            host.cli("add-epoch", folder / "epoch.toml")
        net.open_slot(100)
    else:
        stop(spare)
        spare.drop("spare_key_file")
        start(spare)
        spare.cli("take-over", "--force", "--floor", 3)
    found = signers(range(102, 132) if books else range(8, 16))
    stop(*net.hosts)
    if any(len(it) > 1 for it in found) or (not books and [first.index] in found):
        return "the replaced host has signed"
    return None if found[-1] == [spare.index] else "the spare does not lead"


def trial(folder: Path) -> tuple[bool, str]:
    for number, (has_signers, books) in enumerate([(False, False), (False, True), (True, False), (True, True)]):
        (folder / str(number)).mkdir()
        rig.nft("flush ruleset")
        if wrong := upgrade(folder / str(number), has_signers, books):
            return True, wrong
    return False, "no replaced host signs, and the spare leads after either step"


rig.main(trial)
