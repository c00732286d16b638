"""948: a signer whose disk is full signs nothing. That of f09f8360 went on. The control leaves room."""
import subprocess

import keysrig as rig


def trial(folder):
    net = rig.Net(folder, 1, options=["--remote-signers"])
    (a,) = net.hosts
    subprocess.run(f"mkdir s && mount -t tmpfs -o size=1m none s && cp {a.folder}/signing.key s/ && mkdir -p s/signing.key.slots/{net.keys[0]} && echo none >s/signing.key.slots/{net.keys[0]}/{net.cluster}", shell=True, check=True, cwd=folder)
    a.start()
    a.start_signer(folder / "s/signing.key", folder / "s/record")
    a.cli("status", "--wait", 20)
    assert a.publish(net.next_slot_of(0), None, b"block")[0] == "OK"
    if not rig.CONTROL:
        subprocess.run("head -c 2M /dev/zero >s/other 2>/dev/null", shell=True, cwd=folder, check=False)
    answers = [a.publish(net.next_slot_of(0), None, b"block") for _ in range(4)]
    signed = sum(code == "OK" for code, _ in answers)
    return not signed, f"{signed} of 4 blocks were signed" + ("" if signed else ": ..." + answers[-1][1][-60:])


rig.main(trial)
