"""1011: another operator's host name still stops a start, if it resolves to 127.0.0.1, as a blocked or parked name may.

The two validators use the same port number. In the control the name does not resolve.
"""

import subprocess

import keysrig as rig


def trial(folder):
    names = folder / "hosts"
    names.write_text("127.0.0.1 localhost\n" + ("" if rig.CONTROL else "127.0.0.1 other.test\n"))
    subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    net = rig.Net(folder, 3)
    text = net.file.read_text().replace("127.0.0.1:7502", "other.test:7500")
    net.file.write_text(text.replace("127.0.0.1", "192.0.2.1"))
    node = net.hosts[0]
    try:
        node.start()
    except AssertionError:
        assert node.process.poll() is not None and "validator_file" in node.log()
        return True, f"the node does not start: {node.log().strip()}"
    return False, "the node has started"


rig.main(trial)
