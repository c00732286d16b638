"""1642. `kestrel doctor` says that no key is open to other users although `spare_key_file` is.

With --control it is `key_file` that is open.
"""

from rig import *


def trial(folder: Path) -> str | None:
    node = Net(folder, nodes=1, more=["--consensus-slots"]).nodes[0]
    run("keygen", node.dir / "spare.key", check=True)
    node.config.write_text('spare_key_file = "spare.key"\n' + node.config.read_text())
    (node.dir / ("node.key" if CONTROL else "spare.key")).chmod(0o644)
    code, text = node.tool("doctor")
    return None if code == 1 and "FAIL secrets" in text else f"the doctor exits with {code}, after `{text.splitlines()[0]}`"


main(trial)
