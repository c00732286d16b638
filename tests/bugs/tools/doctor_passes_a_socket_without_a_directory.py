"""1800. `kestrel doctor` passes an API socket in a missing directory, although the node then fails to start.

With --control the directory is there.
"""

from rig import *


def trial(folder: Path) -> str | None:
    node = Net(folder, nodes=1, more=["--consensus-slots"]).nodes[0]
    node.config.write_text(node.config.read_text().replace("listen = [", f'listen = ["unix:{folder}/run/api.sock", '))
    if CONTROL:
        (folder / "run").mkdir()
    code, text = node.tool("doctor")
    if node.start():
        assert code == 0, text
        return None
    return f"the doctor passes, and the node ends with `{node.last_words(1)}`" if code == 0 else None


main(trial)
