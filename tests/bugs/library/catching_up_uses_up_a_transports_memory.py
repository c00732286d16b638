"""A transport that is asked for many blocks at once, as its guide advises, takes over twice its allowance of memory.

Two transports have 30 MB of `memory_bytes`, so each may take 162 MB. One client has stored 100 blocks of 8 MB, and serves them.
The other fetches them all at once, and reads the answers in order. With --control it fetches one at a time.
"""

import queue

from kit import *


def trial():
    server, node = cluster(2, "--no-ledger")
    for it in (server, node):
        it.configure("memory_bytes = 30000000")
        it.start()
    server.floor(0)
    data, blocks, headers = os.urandom(8_000_000), [], {}
    for slot in range(1, 201):
        server.open(slot, server)
        node.open(slot, server)
        try:
            blocks.append(server.publish(slot, None, data))
            headers[slot] = next(server.api.FetchBlock(pb.FetchBlockRequest(id=blocks[-1]), timeout=30)).headers
        except grpc.RpcError as error:
            print(error.details())
        time.sleep(0.25)
        if len(blocks) == 100:
            break
    assert len(headers) == 100
    node.kill()
    before = node.start().resident_mb()
    node.open(slot + 1, server)

    answers = queue.SimpleQueue()
    requests = server.api.ServeBlocks(iter(answers.get, None))

    def serve():
        for request in requests:
            stored = [pb.StoredBlocks.Block(headers=headers[request.slot], data=data)] if request.slot in headers else []
            answers.put(pb.StoredBlocks(request=request, blocks=stored))

    serving = threading.Thread(target=serve, daemon=True)
    serving.start()
    # Without this, Python takes most of the unread answers into its own memory. The Rust client has a fixed window too.
    options = [("grpc.default_authority", "localhost"), ("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 2 << 20)]
    api = services.TurbineStub(grpc.insecure_channel(f"unix:{node.folder}/api.sock", options))
    calls = (api.FetchBlock(pb.FetchBlockRequest(id=block), timeout=200) for block in blocks)
    for answer in calls if CONTROL else list(calls):
        assert b"".join(part.data for part in answer) == data
    answers.put(None)
    serving.join()
    peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) / 1000
    return peak > 230, f"the transport went from {before:.0f} MB to a peak of {peak:.0f} MB"


run(trial)
