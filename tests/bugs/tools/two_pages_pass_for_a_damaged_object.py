"""1803. If a web page answers both reads of a sound object, `kestrel inspect --verify` calls it missing or damaged.

With --control only the first read gets the page.
"""

from bucket import Bucket, Handler
from rig import *

PAGES = []


class Flapping(Handler):
    def do_GET(self):
        if f"/{5:010}-" in self.path and PAGES:
            return self.answer(200, PAGES.pop())
        return super().do_GET()


def trial(folder: Path) -> str | None:
    Bucket().RequestHandlerClass = Flapping
    net = Net(folder, nodes=1, more=["--consensus-slots"])
    node, net.sizes = net.nodes[0], lambda: 100_000
    run("archive", "init", "s3://bucket/history", check=True)
    node.set_archive("s3://bucket/history", 2_000_000)
    net.start()
    net.grow(50)
    assert until(lambda: not (node.data / "segments" / f"{6:010}").exists(), 20)
    node.stop()
    PAGES.extend([b"<html>Back soon</html>"] * (1 if CONTROL else 2))
    _, text = node.verify("--archive", "s3://bucket/history")
    assert not PAGES and node.verify("--archive", "s3://bucket/history")[0] == 0
    return next((line.strip() for line in text.splitlines() if "damaged" in line), None)


main(trial)
