"""1345. `kestrel doctor` exits with 0 on configs with which the node does not start. With --control the config is sound."""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node, passed = net.nodes[0], []
    sound = node.config.read_text()
    (node.dir / "empty.pem").touch(0o600)
    tls = '[api]\ntls_certificate_file = "empty.pem"\ntls_key_file = "empty.pem"\n'
    mistakes = {
        "an empty certificate": sound.replace("[api]\n", tls),
        "the validator's key as the spare key": 'spare_key_file = "node.key"\n' + sound,
        "0.0.0.0 as the public address": 'public_address = "0.0.0.0:7500"\n' + sound,
    }
    for name, text in mistakes.items():
        node.config.write_text(sound if CONTROL else text)
        code = node.tool("doctor")[0]
        if node.start():
            node.stop()
        elif code == 0:
            say(node.last_words(1))
            passed.append(name)
    return f"the doctor passed {passed}" if passed else None


main(trial)
