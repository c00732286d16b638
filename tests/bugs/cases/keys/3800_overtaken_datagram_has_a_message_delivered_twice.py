"""3800: a message is delivered twice, or is marked as not delivered although it was, if a datagram is overtaken around the receiver's restart.

The receiver is listed at a forwarder. That holds back one datagram, of an earlier message, for 0.4 s, and loses the replies of the moment before
the crash. The next message is delivered, and the receiver is killed and started again. The late datagram then draws the reset.

    --control    the forwarder loses that datagram instead
    --unheard    the new process has no listener yet, so the call fails with `kestrel-not-delivered`
"""

import socket
import sys
import threading
import time

import rig

LATE_BY = 0.4


class Forwarder:
    def __init__(self, listed, real):
        self.outer, self.inner = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.outer.bind(("127.0.0.1", listed))
        self.inner.bind(("127.0.0.1", 0))
        self.real, self.caller, self.holds_one, self.loses_replies, self.is_cut = ("127.0.0.1", real), None, False, False, False
        rig.background(self.inward)
        rig.background(self.outward)

    def inward(self):
        while True:
            data, self.caller = self.outer.recvfrom(65536)
            if self.holds_one and 900 < len(data) < 1000:
                self.holds_one = False
                if not rig.CONTROL:
                    threading.Timer(LATE_BY, self.inner.sendto, (data, self.real)).start()
            elif not self.is_cut:
                self.inner.sendto(data, self.real)

    def outward(self):
        while True:
            data = self.inner.recv(65536)
            if not self.loses_replies:
                self.outer.sendto(data, self.caller)


def trial(folder):
    net = rig.Net(folder, 2, last=1_000_000)
    a, b = net.host(0), net.host(1, lines='bind = "127.0.0.1:7601"')
    path, got, wrong = Forwarder(7501, 7601), [], []

    def listen():
        stream = b.api.Listen(rig.pb.ListenRequest(topic=1))
        stream.initial_metadata()
        rig.background(lambda: [got.append(it.data) for it in quietly(stream)])

    def quietly(stream):
        try:
            yield from stream
        except rig.grpc.RpcError:
            return

    def send(data):
        return a.api.SendMessage.future(rig.pb.SendMessageRequest(to=bytes.fromhex(net.keys[1]), topic=1, data=data), timeout=15)

    a.start()
    b.start()
    listen()
    for number in range(5):
        data = b"message %d" % number
        send(b"first").result()
        time.sleep(0.3)
        path.holds_one = path.loses_replies = True
        earlier = send(bytes(900))
        rig.until(lambda: not path.holds_one, "the earlier message")
        began, call = time.time(), send(data)
        rig.until(lambda data=data: data in got, "the delivery")
        b.stop()
        path.is_cut = True
        b.start()
        if "--unheard" not in sys.argv:
            listen()
        path.loses_replies = False
        time.sleep(max(0, began + LATE_BY + 0.05 - time.time()))
        path.is_cut = False
        error, _ = call.exception(), earlier.exception()
        is_marked = error and "kestrel-not-delivered" in dict(error.trailing_metadata())
        time.sleep(0.2)
        print(f"{data}: delivered {got.count(data)} times; the call: {error.code().name if error else 'OK'}{', not delivered' * bool(is_marked)}")
        wrong += [data] * (got.count(data) > 1 or bool(is_marked))
        if "--unheard" in sys.argv:
            listen()
    return wrong, f"{len(wrong)} of 5 messages came twice or were falsely marked"


rig.main(trial)
