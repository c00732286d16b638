"""Commands exit with 1 when the node does not answer, where operations.md gives 2.

    --control   the node is killed, and not paused
"""
from rig import *


def main():
    a = cluster("--nodes", 1)[0].start()
    a.stop() if CONTROL else a.process.send_signal(signal.SIGSTOP)
    codes = {c[0]: a.cli(*c, "--wait", 2).returncode for c in (["get", "latest"], ["set-root", "latest"])}
    print(codes)
    if set(codes.values()) != {2}:
        return "no node answers, and the exit code says that it refused"
run(main)
