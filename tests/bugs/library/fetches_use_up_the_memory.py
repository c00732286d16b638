"""A full node holds a whole block in memory for each `FetchBlock`, so one connection's calls take it over a gigabyte.

The node has 24 rooted blocks of 8 MB. One connection makes 192 calls for them at once, and reads the answers in order.
With --control the calls are `GetBlock`.
"""

from kit import *


def trial():
    (node,) = cluster(1)
    node.start().floor(0)
    node.root()
    blocks = [None]
    for slot in range(1, 25):
        node.open(slot, node)
        blocks.append(node.publish(slot, blocks[-1], os.urandom(8_000_000)))
        node.root(blocks[-1])
        time.sleep(0.4)
    node.kill()
    before = node.start().resident_mb()
    node.root(blocks[-1])
    call, request = (node.api.GetBlock, pb.GetBlockRequest) if CONTROL else (node.api.FetchBlock, pb.FetchBlockRequest)
    for answer in [call(request(id=block), timeout=120) for block in blocks[1:] * 8]:
        assert sum(len(part.data) for part in answer) == 8_000_000
    peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) / 1000
    return peak > 400, f"the node went from {before:.0f} MB to a peak of {peak:.0f} MB"


run(trial)
