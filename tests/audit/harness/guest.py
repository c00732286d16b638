"""A follower that the audit plays itself, on the wire (F1 to F3)."""

import os
import socket
import threading
import time
from contextlib import suppress

from nacl.signing import SigningKey

from spec import wire


class Guest:
    """It keeps greeting one node and asking for a feed. It echoes challenges while `echoes`."""

    def __init__(self, node):
        self.key = SigningKey.generate()
        self.public = bytes(self.key.verify_key)
        self.heard, self.fed_slots = [], set()
        self.joins = self.echoes = True
        self._node, self._echo, self._running = node, bytes(8), True
        self._link = wire.GuestLink(node.cluster.rules.id, self.key, node.cluster.key(node.index))
        self.hellos = 0
        # How far the node's clock is ahead, once it has told that (T4).
        self._ahead = 0
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(("127.0.0.1", 0))
        self._socket.settimeout(0.05)
        # With `joins` cleared, the cookie comes back from here, which the node has not sent it to.
        self._elsewhere = socket.socket(type=socket.SOCK_DGRAM)
        self._elsewhere.setblocking(False)
        self._thread = threading.Thread(target=self._run)
        node.cluster.companions.append(self)

    def start(self):
        self._thread.start()
        return self

    def stop(self):
        self._running = False
        if self._thread.is_alive():
            self._thread.join()
        self._socket.close(), self._elsewhere.close()

    def _send(self, datagram, outlet=None):
        port = self._node.cluster.base_port + self._node.index
        (outlet or self._socket).sendto(datagram, ("127.0.0.1", port))

    def _run(self):
        outlet, due = self._socket if self.joins else self._elsewhere, 0
        while self._running:
            if time.monotonic() >= due:
                due = time.monotonic() + 0.1
                self.hellos += 1
                self._send(self._link.hello(time.time_ns(), os.urandom(8)))
                nonce = time.time_ns() + self._ahead
                follow = wire.message(wire.FOLLOW, nonce, self._echo + bytes([1, 100]))
                self._send(self._link.seal(wire.MESSAGE, follow), outlet)
            with suppress(BlockingIOError):
                self.heard.append(self._elsewhere.recv(65536))
            with suppress(TimeoutError):
                self._read(self._socket.recv(65536), outlet)

    def _read(self, datagram, outlet):
        self.heard.append(datagram)
        if datagram[1] == wire.GREETING:
            return self._send(self._link.join(datagram), outlet)
        for kind, body in self._link.open(datagram):
            self._take(kind, body)

    def _take(self, kind, body):
        if kind == wire.FEED:
            self.fed_slots.add(body.header.slot)
        elif kind == wire.MESSAGE and body[0] == wire.CLOCK:
            self._ahead = int.from_bytes(wire.split_message(body)[2][:8], "little") - time.time_ns()
        elif kind == wire.MESSAGE and body[0] == wire.OFFER and self.echoes:
            self._echo = wire.split_message(body)[2][:8]
