"""Bug 736. A node does not notice a flood of the datagrams that were once sent to it. The control floods it with junk.

The flood stays on the loopback of the rig's own network namespace, and ends within 10 s.
"""

import http.client
import socket
import sys

sys.dont_write_bytecode = True
from rig import *

UDP_SEGMENT = 103


def record(net, leader, victim, address):
    victim.stop()
    with socket.socket(type=socket.SOCK_DGRAM) as tap:
        tap.bind(address)
        tap.settimeout(30)
        net.wait_for_slot(slot := next_turn(leader))
        spawn(leader.publish, slot, b"", os.urandom(1_000_000))
        shreds = []
        while len(shreds) < 100:
            shreds += [it for it in [tap.recv(2000)] if len(it) > 1000]
    return [it for it in shreds if len(it) == min(map(len, shreds))][:40]


def is_flooded(node):
    port = re.search(r'\[metrics\]\nlisten = "127.0.0.1:(\d+)"', node.config.read_text())[1]
    connection = http.client.HTTPConnection("127.0.0.1", int(port), timeout=30)
    connection.request("GET", "/metrics")
    return b"\nkestrel_flooded 1" in connection.getresponse().read()


def main(folder):
    net, address = Cluster(folder, "--nodes", 2, "--no-ledger"), ("127.0.0.1", PORT + 1)
    leader, victim = net.start()
    net.wait_for_slot(max(net.slot(), 0) + 5)
    shreds = record(net, leader, victim, address)
    burst = b"".join(os.urandom(len(it)) if CONTROL else it for it in shreds)
    victim.start()
    end, over = time.time() + 10, threading.Event()

    def flood():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, len(shreds[0]))
            while time.time() < end and not over.is_set():
                sender.sendto(burst, address)

    for _ in range(3):
        spawn(flood)
    while not (is_noticed := is_flooded(victim)) and time.time() < end:
        time.sleep(0.1)
    over.set()
    return not is_noticed, f"the node {'noticed' if is_noticed else 'did not notice'} the flood"


run(main)
