"""`kestrel verify-proof` says "not valid", with exit code 1, of a true proof in hexadecimal as common tools write it.

It must pass each, or refuse it as bad input with exit code 2. With --control the text is one plain line.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=2, more=["--consensus-slots"])
    cheat, peer = net.nodes
    net.start()
    assert net.publish(1, 0, None, cheat), net.outcome
    time.sleep(0.5)
    cheat.stop()
    shutil.rmtree(cheat.data)
    cheat.tool("format", check=True)
    net.start()
    net.publish(1, 0, None, cheat)
    assert until(lambda: peer.tool("proofs", "--out", folder) and (folder / "1.proof").exists(), 10), net.outcome
    text = (folder / "1.proof").read_bytes().hex()
    forms = {"one line": text + "\n"}
    if not CONTROL:
        forms |= {"xxd -p": re.sub("(.{60})", "\\1\n", text), "0x": "0x" + text, "BOM": "\ufeff" + text + "\r\n"}
    wrong = []
    for name, form in forms.items():
        (folder / "hex").write_bytes(form.encode())
        code, said = run("verify-proof", folder / "hex", "--validators", net.file)
        say(name, code, said[:150])
        wrong += [name] * (code == 1)
    return wrong and f"a true proof is called not valid as: {wrong}"


main(trial)
