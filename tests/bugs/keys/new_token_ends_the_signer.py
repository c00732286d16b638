"""Changing the token, as the guide says, ends a signer on another machine for good.

The signer has its own copy of the token, which is replaced one second after the reload. With --control it is replaced before.
"""

from keysrig import *


def trial(folder):
    net = Net(folder, 1, options=["--remote-signers", "--slot-ms", 200])
    a, copy = net.hosts[0], folder / "token"
    shutil.copy(a.folder / "api.token", copy)
    a.start()
    signer = spawn("sign", net.signing_key(0), "--cluster", net.cluster, "--api", "127.0.0.1:7500", "--token-file", copy, log=folder / "log")
    a.cli("status", "--wait", 10)
    a.cli("publish", net.file)
    token = os.urandom(32).hex()
    if CONTROL:
        copy.write_text(token)
    (a.folder / "api.token").write_text(token)
    a.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    copy.write_text(token)
    time.sleep(3)
    done = a.cli("publish", net.file, check=False)
    return done.returncode != 0, f"the signer's exit code is {signer.poll()}; {done.said.splitlines()[-1]}"


main(trial)
