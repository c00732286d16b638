"""3563. With `--config`, the doctor and `status --wait` take whichever node has the API's port for the config's own.

A second cluster is set up beside the first, and its ports are left as they are, so its node cannot start. The doctor says
that it is running, and `status --wait` that it is ready. With --control a plain socket has the UDP port.
It needs the rig of the folder `tools`.
"""

import socket

from common import CONTROL, Net, main, run, say


def trial(folder):
    if CONTROL:
        other = socket.socket(type=socket.SOCK_DGRAM)
        other.bind(("127.0.0.1", 7500))
    else:
        Net(folder, nodes=2).start()
    run("init", folder / "second", "--nodes", 2, "--block-size", 50_000, check=True)
    config, wrong = folder / "second/node-0/node.toml", []
    code, said = run("node", "--config", config, timeout=20)
    say("the start:", code, said)
    assert code != 0
    for command in (["doctor"], ["status", "--wait", 2]):
        code, said = run(*command, "--config", config)
        line = next((it for it in said.splitlines() if " peers  " in it or it.startswith("state")), said)[:100]
        say(command[0], code, line)
        if code == 0:
            wrong.append(f"`{command[0]}` exits with 0: {line}")
    return "; ".join(wrong)


main(trial)
