"""Just enough of a gRPC client for the cases, over a node's Unix socket. It needs no package."""
import asyncio
import struct
import time
import urllib.parse

# The lengths of HPACK's codes for the printable characters, in base 32. The code is canonical (RFC 7541).
LENGTHS = {chr(32 + n): int(it, 32) for n, it in enumerate("6aacd68baa8b8666555666666678f6cad67777777777777777777777878djde6f56565666577666567655677777fbed")}
CODES, code, width = {}, 0, 5
for char in sorted((it for it in LENGTHS if LENGTHS[it] < 13), key=lambda it: (LENGTHS[it], it)):
    code, width = code << (LENGTHS[char] - width), LENGTHS[char]
    CODES[f"{code:0{width}b}"], code = char, code + 1


def texts(block):
    """The strings of a header block, which refers to no dynamic table."""
    found, at = [], 0

    def number(bits):
        nonlocal at
        value, at, shift = block[at] & (2**bits - 1), at + 1, 0
        more = value == 2**bits - 1
        while more:
            value, more, at, shift = value + ((block[at] & 127) << shift), block[at] & 128, at + 1, shift + 7
        return value

    while at < len(block):
        first = block[at]
        if first & 128 or first & 224 == 32:
            number(7 if first & 128 else 5)
            continue
        for _ in range(1 if number(6 if first & 64 else 4) else 2):
            packed, length = block[at] & 128, number(7)
            raw, at, text, bits = block[at:at + length], at + length, "", ""
            for bit in "".join(f"{byte:08b}" for byte in raw) if packed else "":
                bits += bit
                if bits in CODES:
                    text, bits = text + CODES[bits], ""
            found.append(urllib.parse.unquote(text if packed else raw.decode()))
    return found


def varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def encode(fields):
    return b"".join(varint(n << 3) + varint(it) if isinstance(it, int) else varint(n << 3 | 2) + varint(len(it)) + it for n, it in fields.items())


def decode(data):
    fields, at = {}, 0

    def number():
        nonlocal at
        value, shift, more = 0, 0, True
        while more:
            value, more, at, shift = value | (data[at] & 127) << shift, data[at] & 128, at + 1, shift + 7
        return value

    while at < len(data):
        key, value = number(), number()
        if key & 7 == 2:
            value, at = data[at:at + value], at + value
        fields[key >> 3] = value
    return fields


class Refused(Exception):
    pass


class Api:
    """One connection. With `window=0` it reads no answers, as a client that has stalled."""

    @classmethod
    async def of(cls, node, window=2**31 - 1):
        self = cls()
        self.reader, self.writer = await asyncio.open_unix_connection(f"{node.dir}/api.sock", limit=1 << 22)
        self.calls, self.last, self.credit, self.first_credit, self.changed = {}, -1, {0: 65535}, 65535, asyncio.Event()
        self.writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.frame(4, 0, 0, struct.pack(">HIHIHI", 1, 0, 4, window, 5, 1 << 20))
        self.frame(8, 0, 0, struct.pack(">I", 2**31 - 1 - 65535))
        self.task = asyncio.create_task(self.read())
        await self.changed.wait()
        return self

    def frame(self, kind, flags, stream, payload=b""):
        self.writer.write(struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload)

    async def read(self):
        why = "the API's connection has closed"
        try:
            while True:
                head = await self.reader.readexactly(9)
                payload, (kind, flags, stream) = await self.reader.readexactly(int.from_bytes(head[:3], "big")), struct.unpack(">BBI", head[3:])
                if kind == 4 and not flags & 1:
                    self.first_credit = dict(struct.iter_unpack(">HI", payload)).get(4, self.first_credit)
                    self.frame(4, 1, 0)
                    self.changed.set()
                elif kind == 6 and not flags & 1:
                    self.frame(6, 1, 0, payload)
                elif kind == 7:
                    why += f" ({payload[8:].decode()})"
                elif kind == 8 and stream in self.credit:
                    self.credit[stream] += int.from_bytes(payload, "big")
                    self.changed.set()
                elif kind in (0, 1, 3) and stream in self.calls:
                    self.calls[stream].put_nowait((kind, flags, payload))
        except (asyncio.IncompleteReadError, OSError):
            for queue in self.calls.values():
                queue.put_nowait((3, 0, why.encode()))

    async def stream(self, method, fields):
        """Yields None once the call is in place, and then each answer."""
        self.last = stream = self.last + 2
        queue = self.calls[stream] = asyncio.Queue()
        self.credit[stream], is_over = self.first_credit, False
        headers = {":method": "POST", ":scheme": "http", ":authority": "localhost", ":path": f"/kestrel.v1.Turbine/{method}", "content-type": "application/grpc", "te": "trailers"}
        self.frame(1, 4, stream, b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(it)]) + it.encode() for name, it in headers.items()))
        body = encode(fields)
        body = memoryview(struct.pack(">BI", 0, len(body)) + body)
        try:
            while body and queue.empty():
                size = min(len(body), 1 << 18, self.credit[0], self.credit[stream])
                if size == 0:
                    self.changed.clear()
                    await self.changed.wait()
                    continue
                self.frame(0, int(size == len(body)), stream, body[:size])
                body, self.credit[0], self.credit[stream] = body[size:], self.credit[0] - size, self.credit[stream] - size
            data = bytearray()
            while True:
                kind, flags, payload = await queue.get()
                is_over = kind == 3 or flags & 1
                if kind == 3:
                    raise Refused(f"reset: {payload}")
                if kind == 1 and is_over:
                    said = texts(payload)
                    if said[said.index("grpc-status") + 1] != "0":
                        raise Refused(said[said.index("grpc-message") + 1] if "grpc-message" in said else said)
                    return
                if kind == 1:
                    yield None
                    continue
                data += payload
                while len(data) >= 5 and len(data) >= (end := 5 + int.from_bytes(data[1:5], "big")):
                    answer = decode(bytes(data[5:end]))
                    del data[:end]
                    yield answer
        finally:
            del self.calls[stream], self.credit[stream]
            if not is_over and not self.writer.is_closing():
                self.frame(3, 0, stream, struct.pack(">I", 8))

    async def call(self, method, fields):
        return [it async for it in self.stream(method, fields)][-1]

    async def send(self, to, topic, data):
        await self.call("SendMessage", {1: bytes.fromhex(to.key), 2: topic, 3: data})

    async def ask(self, to, topic, data):
        return (await self.call("Ask", {1: bytes.fromhex(to.key), 2: topic, 3: data})).get(1, b"")

    async def each(self, method, fields, handle):
        """Has `handle` called in the background for each answer, and returns once the call is in place."""
        answers = self.stream(method, fields)
        await anext(answers)

        async def run():
            async for answer in answers:
                handle(answer)

        return background(run())

    async def listen(self, topic, handle=lambda message: None, answer=b""):
        """Gives every question the same answer."""

        def take(message):
            handle(message)
            if 4 in message:
                background(self.call("Answer", {1: message[4], 2: answer}))

        return await self.each("Listen", {1: topic}, take)


TASKS = set()


def background(work):
    task = asyncio.ensure_future(work)
    TASKS.add(task)
    task.add_done_callback(lambda it: (TASKS.discard(it), it.cancelled() or it.exception()))
    return task


async def timed(work, limit=60):
    """The seconds that a call took, and why it failed, if it did."""
    began = time.monotonic()
    try:
        await asyncio.wait_for(work, limit)
        return time.monotonic() - began, None
    except (TimeoutError, Refused) as error:
        return time.monotonic() - began, str(error) or f"no answer in {limit} s"


async def bulk(api, to, seconds, topic=1, size=1 << 20, at_once=8):
    """Keeps long messages under way. Returns the MB/s of each second, and the failures."""
    began, per_second, failures, data = time.monotonic(), [0] * seconds, [], bytes(size)

    async def keep():
        while True:
            _, failure = await timed(api.send(to, topic, data), 600)
            if failure:
                failures.append(failure)
                await asyncio.sleep(0.1)
            elif (second := int(time.monotonic() - began)) < seconds:
                per_second[second] += size / 1e6

    tasks = [background(keep()) for _ in range(at_once)]
    await asyncio.sleep(seconds)
    for task in tasks:
        task.cancel()
    return per_second, failures


def run(main):
    """Runs a case that ends with `finish`."""
    asyncio.new_event_loop().run_until_complete(main())
