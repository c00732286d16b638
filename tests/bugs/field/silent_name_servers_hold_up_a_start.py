"""A validator file lists six validators by names whose server does not answer, for which the system waits 10 s each.

Another name is registered only after the start, and is the node's only live peer. The node must start and reload within
one such wait, and find that peer within one more.
"""

import signal
import socket
import threading
import time

from hostlab import PORT, Node, finish, sh, write_validators

nodes = [Node(n) for n in range(8)]
node, peer = nodes[:2]
for it in nodes[1:]:
    it.address = f"validator-{it.n}.test.:{PORT}"
sh("echo 'nameserver 10.91.0.1' >resolv.conf; mount --bind resolv.conf /etc/resolv.conf")  # Only in the rig's own mount namespace.
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
silent, registered = threading.Event(), threading.Event()
server.bind(("10.91.0.1", 53))


def serve():
    while True:
        query, client = server.recvfrom(512)
        if silent.is_set() and b"\x0bvalidator-1\x04" not in query:
            continue
        if registered.is_set() and query.endswith(b"\0\1\0\1"):
            record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(peer.ip)
            server.sendto(query[:2] + b"\x81\x80\0\1\0\1" + query[8:] + record, client)
        else:
            server.sendto(query[:2] + b"\x81\x80" + query[4:], client)


def within_ten_seconds(what, is_done):
    began = time.time()
    while not is_done() and time.time() < began + 10:
        time.sleep(0.1)
    if (took := time.time() - began) >= 10:
        finish(False, f"{what} took over 10 s")
    print(f"{what} took {took:.1f} s")


threading.Thread(target=serve, daemon=True).start()
write_validators(nodes, [node])
node.configure()
silent.set()
starting = threading.Thread(target=node.start, daemon=True)
starting.start()
within_ten_seconds("the start", lambda: not starting.is_alive())
registered.set()
within_ten_seconds("finding the peer", lambda: peer.ip in node.call("peers").stdout)
node.process.send_signal(signal.SIGHUP)
within_ten_seconds("the reload", lambda: "reloaded the config" in node.log())
finish(True, "the silent names held up nothing")
