"""A validator that the audit plays itself, with the second implementation.

Left alone, it answers probes, serves the blocks in `served`, relays and acknowledges nothing, and
keeps all that it hears. Tests make it sign and send whatever they like.
"""

import itertools
import socket
import threading
import time
from collections import Counter, namedtuple

from checker.record import name, payload, slot_of, unname
from harness import overheard, sleep_until, wait_for
from spec import maps, shreds, wire
from spec.trees import Trees

Heard = namedtuple("Heard", "sender kind body datagram")
Version = namedtuple("Version", "block sets")
# What takes the place of the default map's kinds, where blocks go by another path.
_KINDS = {
    "one_hop": {wire.TREE: wire.DIRECT, wire.BARE: wire.BARE_DIRECT},
    "lanes": {wire.TREE: wire.TREE + maps.FIRST_WAVE},
}


class Rogue:
    def __init__(self, cluster, index):
        self.cluster, self.index = cluster, index
        self.key, self.rules = cluster.keys[index], cluster.rules
        self.links = [wire.Link(self.rules.id, self.key, cluster.key(n)) for n in range(index)]
        self.heard, self.served, self._flaws = [], {}, Counter()
        self.rank = self.rules.rank_of[cluster.key(index)]
        self.parts, self.report = set(), wire.Report([], None, ())
        self._misshapen, self._tags = [], {}
        self._nonces = itertools.count()
        # What it has asked, by node and nonce; and the two nonces of what it has asked again (T4).
        self._asked, self._second_nonces, self._first_nonces = {}, {}, {}
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self._socket.bind(("127.0.0.1", cluster.base_port + index))
        self._socket.settimeout(0.1)
        # The source address means nothing, so it sends from elsewhere; replies must not follow.
        self.outlet = socket.socket(type=socket.SOCK_DGRAM)
        self._senders = {link.peer[:8]: index for index, link in enumerate(self.links)}
        self._listening, self._put_off = True, None
        self._listener = threading.Thread(target=self._listen)
        self._listener.start()

    def stop(self):
        self._listening = False
        self._listener.join()
        self._socket.close()
        self.outlet.close()
        # No recipe gives the payloads of its invalid blocks, so exact copies of those are set aside.
        own = {shred.bare for shred in itertools.chain(*self._misshapen)}
        others = [it for it in self.heard if it.kind not in wire.ALL_BARE or it.body not in own]
        self._flaws += overheard.flaws(self.rules, self.cluster.record, others, self.parts)
        headers = {bytes(heard.body.header).hex() for heard in self.shreds_heard(wire.WHOLE)}
        self.cluster.record.note("overheard", headers=sorted(headers))
        for flaw, count in self._flaws.items():
            self.cluster.record.note("bad_datagrams", count=count, flaw=flaw)

    # Hearing

    def put_off_shreds(self):
        """From now on it reads shreds only as it stops. An engine can send them faster than it reads
        them, and requests would then queue behind them, or be dropped by its full socket."""
        self._put_off = []

    def _listen(self):
        while self._listening:
            try:
                datagram = self._socket.recv(65536)
            except TimeoutError:
                continue
            if self._put_off is None or self._has_message(datagram):
                self._hear(datagram)
            else:
                self._put_off.append(datagram)
        for datagram in self._put_off or ():
            self._hear(datagram)

    def _has_message(self, datagram):
        try:
            return wire.frames(datagram)[-1][0] < wire.FRONT
        except shreds.Malformed:
            return False

    def _hear(self, datagram):
        try:
            if self._is_hello(datagram):
                return
            sender = self._senders[datagram[2:10]]
            opened = self.links[sender].open(datagram)
            for kind, body in opened:
                if kind == wire.MESSAGE:
                    self._read(*wire.split_message(body))
            self._check_number(sender, datagram)
        except (KeyError, shreds.Malformed) as flaw:
            self._flaws[f"not as specified: {flaw}"] += 1
            return
        for kind, body in opened:
            if kind == wire.MESSAGE:
                body = self._follow_clock(sender, *wire.split_message(body))
            self.heard.append(Heard(sender, kind, body, datagram))
            if kind == wire.MESSAGE:
                self.answer(sender, *wire.split_message(body))

    def _check_number(self, sender, datagram):
        """No process gives two datagrams of one class the same number."""
        numbered = sender, datagram[1], datagram[10:14], datagram[18:24]
        if self._tags.setdefault(numbered, datagram[28:36]) != datagram[28:36]:
            raise shreds.Malformed("a number was used twice")

    def _follow_clock(self, sender, message, word, rest):
        """Asks again when told the time. Returns the message under the nonce that was first used."""
        if message == wire.CLOCK and (asked := self._asked.get((sender, word))):
            # Several messages may be told one reading. The copies of one stay copies.
            nonce = int.from_bytes(rest[:8], "little") + next(self._nonces) % 100_000
            nonce = self._second_nonces.setdefault((sender, word), nonce)
            self._first_nonces[sender, nonce] = word
            self.send(sender, [wire.message(asked[0], nonce, asked[1])], wire.MESSAGE)
        return wire.message(message, self._first_nonces.get((sender, word), word), rest)

    def _is_hello(self, datagram):
        """A node that gets a block from nobody greets the addresses in its epochs (T5)."""
        cluster = self.cluster.rules.id
        return any(wire.is_hello(cluster, link.peer, datagram, link) for link in self.links)

    def _read(self, message, word, rest):
        if message == wire.RELAY_MAP:
            self.parts.add(maps.Part.parse(word, rest))
        elif message == wire.STATUS:
            wire.decode_status(rest)
        elif message == wire.ALIVE and (report := rest[8 + len(wire.PADDING) :]):
            wire.decode_report(report)

    def answer(self, asker, request, nonce, rest):
        if request == wire.PROBE:
            report = wire.encode_report(self.report) if wire.wants_report(rest) else b""
            self.say(asker, wire.ALIVE, nonce, wire.alive(rest[:8], report))
        elif request == wire.ASK_STATUS:
            self.say(asker, wire.TIP, nonce, self.rules.settings_digest())
        elif request in (wire.ASK_SHREDS, wire.ASK_HEADERS) and rest[8:40] in self.served:
            asked = self.served[rest[8:40]]
            if request == wire.ASK_SHREDS:
                held = wire.bits(rest[40:72])
                self.send(asker, [s for s in asked if s.index not in held][: rest[72]], wire.ANSWER)
            else:
                headers = [asked[0].header]
                while len(headers) < 11 and headers[-1].previous in self.served:
                    headers.append(self.served[headers[-1].previous][0].header)
                self.say(asker, wire.HEADERS, nonce, b"".join(map(bytes, headers)))
        elif request in (wire.ASK_SHREDS, wire.ASK_HEADERS, wire.ASK_TAIL, wire.ASK_RELAY_MAP):
            self.say(asker, wire.NOTHING, nonce)

    def shreds_heard(self, kinds=wire.IN_TREES, since=0):
        """By default, the shreds that came in any wave, whole or bare."""
        return [heard for heard in self.heard[since:] if heard.kind in kinds]

    def messages_heard(self, kind, word=None):
        """The word and the rest of each message of a type."""
        messages = (wire.split_message(h.body) for h in self.heard[:] if h.kind == wire.MESSAGE)
        return [
            message[1:] for message in messages if message[0] == kind and word in (None, message[1])
        ]

    def trees(self, slot, map_id):
        """The trees of a wave, or None if it has not been sent the wave's map."""
        if map_id == maps.DEFAULT:
            return Trees(self.rules, slot)
        parts = [part for part in self.parts.copy() if (part.slot, part.id) == (slot, map_id)]
        return Trees(self.rules, slot, maps.join(parts, len(self.rules.members))) if parts else None

    # Sending

    def raw(self, to, datagram):
        self.outlet.sendto(datagram, ("127.0.0.1", self.cluster.base_port + to))

    def send(self, to, bodies, kind=wire.TREE):
        kind = _KINDS.get(self.cluster.path, {}).get(kind, kind)
        for body in bodies:
            self.raw(to, self.links[to].seal(kind, body))

    def nonce(self):
        return time.time_ns() + next(self._nonces) % 1000

    def say(self, to, kind, word, rest=b""):
        if kind in wire.ASKING:
            self._asked[to, word] = kind, rest
        self.send(to, [wire.message(kind, word, rest)], wire.MESSAGE)

    def wait_until_read(self, node):
        """Waits until the node has read all that was sent to it, which a probe behind it shows."""
        nonces = []

        def answered():
            if any(self.messages_heard(wire.ALIVE, nonce) for nonce in nonces):
                return True
            nonces.append(self.nonce())
            self.say(node.index, wire.PROBE, nonces[-1], wire.probe(wire.u64(1)))

        wait_for(answered, f"node {node.index} to answer a probe")

    # Leading

    def sign(self, slot, parent, recipe, spoil=None, valid=True, usurped=False):
        sets = shreds.cut(self.rules, self.key, slot, unname(parent), payload(recipe), spoil)
        block = name(slot, sets[-1][0].header.id)
        self._misshapen += [] if valid else sets
        made = dict(block=block, parent=parent, recipe=recipe, valid=valid)
        self.cluster.record.note("signed", usurped=usurped, **made)
        return Version(block, sets)

    def head_of(self, trees, shred):
        return self.cluster.index_of(trees.tree(shred.header.number, shred.index).head)

    def wait_live(self, slot):
        """A slot is live from 1.5 s before it. Sending early leaves a slow node most time."""
        sleep_until(self.rules.start_of(slot) - 1.2)

    def broadcast(self, sets):
        """Sends one slot's shreds by the cluster's path, as an honest leader would without a map."""
        trees = Trees(self.rules, sets[0][0].header.slot)
        self.wait_live(sets[0][0].header.slot)
        for shred in itertools.chain(*sets):
            if self.cluster.path == "lanes":
                self.send(shred.index % self.index, [shred], wire.TO_HEAD[0])
            elif self.cluster.path == "one_hop":
                for node in range(self.index):
                    self.send(node, [shred])
            else:
                self.send(self.head_of(trees, shred), [shred])

    def serve(self, version):
        self.served |= {shreds[0].header.id: shreds for shreds in version.sets}

    def lead(self, parent, recipe):
        """Gets one honest block to every running node, by repair if the trees are too slow."""
        version = self.sign(self.next_slot(), parent, recipe)
        self.serve(version)
        self.broadcast(version.sets)
        over = self.rules.start_of(slot_of(version.block) + 3 * self.rules.stride)

        def everywhere():
            lacking = [
                n for n in self.cluster.running() if version.block not in n.blocks("complete")
            ]
            for node in lacking if time.time() > over else ():
                node.fetch(version.block)
            return not lacking

        wait_for(everywhere, f"every node to complete {version.block}")
        return version

    def next_slot(self):
        """A coming slot of its own that it has not used."""
        used = [slot_of(e.block) for e in self.cluster.record[:] if e.op == "signed"]
        after = self.rules.start_of(max(used, default=0)) - time.time() + 0.01
        return self.cluster.next_slot(self, max(0.8, after))
