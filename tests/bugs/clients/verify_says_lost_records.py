"""1054. Beside a running node, `inspect --verify` says that a sound segment has lost records.

One node stores a block and an epoch at every height. The check is paused for 100 ms at a time. About one in nine fails.

    --control   the node stands still during each check
"""

import os
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import nullcontext

from rig import CONTROL, KESTREL, background, cluster, kestrel, pb, run


def slow_check(folder: str) -> subprocess.CompletedProcess[bytes]:
    """The check is held up now and then in its first seconds, as on a busy machine."""
    with tempfile.TemporaryFile() as output:
        check = subprocess.Popen([KESTREL, "inspect", "--verify", folder], stdout=output, stderr=output)
        for _ in range(25):
            time.sleep(0.01)
            if check.poll() is None:
                check.send_signal(signal.SIGSTOP)
                time.sleep(0.1)
                check.send_signal(signal.SIGCONT)
        check.wait()
        output.seek(0)
        return subprocess.CompletedProcess([], check.returncode, output.read(), b"")


def main() -> str | None:
    (node,) = cluster("--nodes", 1, "--consensus-slots", "--last-slot", 1, "--max-block-bytes", 300_000)
    node.start().allow_signing(0)
    end, turn = time.monotonic() + 60, threading.Lock()

    def grow() -> None:
        tip, height = None, 1
        while time.monotonic() < end:
            height += 1
            with turn:
                node.call("AddEpoch", pb.Epoch(first_slot=height, last_slot=height, validators=[node.entry(height)]))
                node.open_slot(height, node)
                node.set_cut([tip := node.publish(height, tip, os.urandom(140_000 if height % 3 == 0 else 10))])
            time.sleep(0.005)

    writer, checks = background(grow), []
    while writer.is_alive():
        with turn if CONTROL else nullcontext():
            checks.append(slow_check(str(node.folder / "data")))
        time.sleep(0.1)
    node.stop(signal.SIGTERM)
    assert kestrel("inspect", "--verify", node.folder / "data").returncode == 0, "the folder is truly damaged"
    failed = [(it.stdout + it.stderr).decode().splitlines()[-1] for it in checks if it.returncode]
    print(f"{len(failed)} of {len(checks)} checks failed")
    return f"a sound folder fails its check:{failed[0]}" if failed else None


run(main)
