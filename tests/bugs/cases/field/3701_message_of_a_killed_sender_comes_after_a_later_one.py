"""A message whose call has failed in a crash of its sender comes after one that the restarted sender has had confirmed.

The receiver declares 5 Mbit/s, and so slowly reads 400 kB that are in its memory already. The sender is killed and started again,
and its client, whose call has failed, sends a short message.

    --control   the sender is started again only after 1.5 s
"""
import asyncio
import time

from api import Api, background, run, timed
from lab import CONTROL, Node, finish, launch, option, require, write_validators

a, b = nodes = [Node(n) for n in range(2)]
b.link = option("link", 5)
write_validators(nodes)
launch(nodes)
connections = []


async def connect(node):
    connections.append(await Api.of(node))
    return connections[-1]


async def main():
    order, failed = [], []
    await (await connect(b)).listen(1, lambda it: order.append(it[3][0]))
    api = await connect(a)
    for number in range(2, 22, 2):
        await api.send(b, 1, bytes(1))
        call = background(timed(api.send(b, 1, bytes([number]) * option("size", 400_000))))
        await asyncio.sleep(option("wait", 0.2))
        began = time.monotonic()
        a.kill()
        if (await call)[1]:
            failed.append(number)
        await asyncio.sleep(1.5 * CONTROL)
        a.start()
        api = await connect(a)
        await api.send(b, 1, bytes([number + 1]))
        print(f"the next message was confirmed after {time.monotonic() - began:.2f} s")
        await asyncio.sleep(2)
    require(len(failed) >= 5, "too few calls failed")
    late = [it for it in failed if it in order and order.index(it) > order.index(it + 1)]
    print("the listener got", [it for it in order if it])
    finish(not late, f"{len(late)} of {len(failed)} messages came after one that was sent when their call had failed")


run(main)
