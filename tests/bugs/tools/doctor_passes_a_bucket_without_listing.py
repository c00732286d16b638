"""1802. `kestrel doctor` passes a bucket that forbids listing, although `kestrel recover` then fails.

With --control the bucket allows it.
"""

from bucket import Bucket, Handler
from rig import *


class WithoutListing(Handler):
    def do_GET(self):
        if "list-type" in self.path and not CONTROL:
            return self.answer(403, b"<Error><Code>AccessDenied</Code></Error>")
        return super().do_GET()


def trial(folder: Path) -> str | None:
    Bucket().RequestHandlerClass = WithoutListing
    node = Net(folder, nodes=1, more=["--consensus-slots"]).nodes[0]
    run("archive", "init", "s3://bucket/history", check=True)
    node.set_archive("s3://bucket/history", 2_000_000)
    passes = node.tool("doctor")[0] == 0
    code, text = node.tool("recover")
    assert passes or code, "the doctor blames a sound bucket"
    return f"the doctor passes, and a recovery ends in `{text[-100:]}`" if passes and code else None


main(trial)
