"""The record of a run, and what follows from it about blocks and nodes.

A record is a list of entries in the order in which the client made or saw them. Each has a time
`t` and an `op`. A block is named "SLOT/ID", and genesis is None. Its bytes are given by a *recipe*:
a list of [seed, length] pieces. A *life* is one process of a node, counted from 1.

    setup      file, nodes, honest_keys        the validator file, and the honest nodes
    start      node, life, disk                disk is "kept", "empty", "old", "damaged", or
                                               "backup", which was copied while the node ran
    up, kill, crashed, pause, resume, cut, heal, syncs_stop, syncs_work     node
    offer      node, slot, parent, recipe      all of a block is about to be given to its leader
    published  node, slot, parent, recipe, code, block
    signed     block, parent, recipe, valid, usurped     the dishonest validator made this block
    overheard  headers                         every signed header that reached it
    event      node, life, kind, at, replayed, slot; by kind: block, parent, length, signer, proof
    events_end node, life, code, why           the subscription that gives those events has ended
    read       node, life, began, slot, asked, code, block, length, hash
    resumed    node, disk, told, slot, block   what a subscriber that comes and goes was told
    awaited    node, life, began, asked, code, block, parent, length, signer
    ask_root   node, block, start              `start` is set if the call is StartFrom
    set_root   node, life, began, block, start, code, rooted
    ask_no_root  node                          the node is about to be told that no block is final
    no_root    node, life, began, code         the node is told that no block is final
    open, floor, fill, add_epoch     node, life, began, slot, code; each has its ask_ entry before
    leader     slot, key                       who leads a slot that follows consensus
    epoch      slot, last, stakes, leaders     an epoch is settled; a stake is None if not listed
    leaders    node, life, began, slot, code, leaders     the answer to GetLeaders
    epoch_files    node, slots                 the epochs in its data folder
    upstreams  node, named                     the transport keys of the nodes that it may follow
    policy     node, listed, anyone_up_to      whom its operator lets it feed
    transport_key  node                        an epoch lists another key than the one that it holds
    archive_away, archive_back, archive_damaged     blocks, for the last
    copies     node, lacking                   rooted blocks on neither its disk nor its archive
    disk_use   node, most, limit               its block files at their largest, while catching up
    status     node, life, began, ready, current, why, root, tip, running, stake, epochs, lost_epochs,
               depth, upstream, feeding
    proofs     node, life, began, proofs       pairs of slot and proof
    forks      node, life, began, blocks
    due        kind, slot, block, live         every node owes this event; the live ones, soon
    counters   node, counters                  for whoever looks into a failure
    measure    nodes, slots, within, repair    these nodes were live for these slots
    behind     node, root                      the node begins to fetch all of this chain
    flood      node, least, rates, arrived, overflowed, refused     junk, counted at its socket
    bad_datagrams  count, flaw
    settle     slot, root                      faults have ended, and this root is final
"""

import json
import threading
import time
from bisect import bisect_right
from collections import defaultdict, namedtuple

from blake3 import blake3

from spec.cluster import Rules
from spec.shreds import id_in

Block = namedtuple("Block", "parent recipe")


def name(slot, block_id):
    return f"{slot}/{block_id.hex()}"


def made_up(slot):
    """The name of a block of `slot` that does not exist."""
    return name(slot, id_in(slot, b"\xab" * 24))


def slot_of(block):
    return -1 if block is None else int(block.split("/")[0])


def unname(block):
    return block and (slot_of(block), bytes.fromhex(block.split("/")[1]))


def payload(recipe):
    return b"".join(blake3(str(seed).encode()).digest(length) for seed, length in recipe)


def size(recipe):
    return sum(length for _, length in recipe)


class Entry(dict):
    """An entry, whose fields read as attributes, and as None if absent."""

    __getattr__ = dict.get


class Record(list):
    """A record that many threads add to."""

    def __init__(self):
        super().__init__()
        self._lock = threading.Lock()

    def note(self, op, **fields):
        with self._lock:
            self.append(Entry(t=time.time(), op=op, **fields))
            return self[-1]

    def save(self, path):
        path.write_text("".join(json.dumps(entry) + "\n" for entry in list(self)))


class History:
    """A record, indexed. `blocks` has each valid block that a leader is known to have signed."""

    def __init__(self, record):
        self.entries = list(record)
        self.rules = Rules(self.entries[0].file, self.entries[0].path == "lanes")
        self.nodes = self.entries[0].nodes
        self._by_op, self._by_node = defaultdict(list), defaultdict(list)
        for entry in self.entries:
            self._by_op[entry.op].append(entry)
            self._by_node[entry.node].append(entry)
        self.blocks = self._signed_blocks()
        self.usurped = {e.block for e in self.all("signed") if e.usurped}
        self.rules.slot_leaders = {e.slot: bytes.fromhex(e.key) for e in self.all("leader")}
        self.rules.epoch_leaders = {
            e.slot: list(map(bytes.fromhex, e.leaders)) for e in self.all("epoch") if e.leaders
        }
        self._first_slots = sorted({0} | {e.slot for e in self.all("epoch")})
        self._chains, self._leader_keys = {}, {}

    def all(self, op):
        return self._by_op[op]

    def of_node(self, node):
        return self._by_node[node]

    def events(self, kind):
        return [entry for entry in self.all("event") if entry.kind == kind]

    def leader_key(self, slot):
        if slot not in self._leader_keys:
            self._leader_keys[slot] = self.rules.leader_key(slot).hex()
        return self._leader_keys[slot]

    def epochs_kept(self, root):
        """The first slots of the root's epoch, of all later ones and of the 64 before (D9)."""
        firsts = self._first_slots
        return set(firsts[max(0, bisect_right(firsts, slot_of(root)) - 65) :])

    def _signed_blocks(self):
        blocks = {e.block: Block(e.parent, e.recipe) for e in self.all("signed") if e.valid}
        accepted = {e.slot: e for e in self.all("published") if e.code == "OK"}
        blocks |= {e.block: Block(e.parent, e.recipe) for e in accepted.values()}
        # A leader that died before it answered may still have sent its block: the first report
        # that fits what it was offered gives the id.
        offers = [offer for offer in self.all("offer") if offer.slot not in accepted]
        for offer in offers:
            fits = (offer.slot, offer.parent, size(offer.recipe))
            reports = (e for e in self.events("complete") if (e.slot, e.parent, e.length) == fits)
            if report := next(reports, None):
                blocks[report.block] = Block(offer.parent, offer.recipe)
        return blocks

    def chain(self, block):
        """The block and its known ancestors."""
        if block not in self._chains:
            chain, link = set(), block
            while link is not None:
                chain.add(link)
                link = self.blocks[link].parent if link in self.blocks else None
            self._chains[block] = chain
        return self._chains[block]

    def loses(self, block, root):
        """Whether the block is neither the root, nor an ancestor, nor a descendant."""
        return root is not None and block not in self.chain(root) and root not in self.chain(block)

    def _split(self, node, begins):
        """A node's entries in runs, without replies that came after their process was replaced."""
        runs, life = [], None
        for entry in self._by_node[node]:
            if entry.op == "start":
                life = entry.life
                if begins(entry) or not runs:
                    runs.append([])
            if runs and entry.life in (None, life):
                runs[-1].append(entry)
        return runs

    def lives(self, node):
        """The node's entries, in one list for each process."""
        return self._split(node, lambda start: True)

    def disks(self, node):
        """The node's entries, in one list for each time that its disk was left as it wrote it."""
        return self._split(node, lambda start: start.disk != "kept")

    def disk_of(self, life):
        return next(disk for disk in self.disks(life[0].node)[::-1] if disk[0].life <= life[0].life)

    def start_of(self, life):
        """The block at which the life's disk joined late, if it did, or was last told to."""
        disk = self.disk_of(life)
        named = [e.block for e in disk if e.op == "ask_root" and e.start]
        first = next((e.block for e in disk if e.kind == "rooted"), None)
        # If its first life ended soon, the first root that it tells of may have been filled in.
        taken = [block for block in named if first in self.chain(block)]
        return min(taken, key=slot_of) if taken else None if first or not named else named[-1]

    def every_life(self):
        return [life for node in self.nodes for life in self.lives(node)]

    def every_disk(self):
        return [disk for node in self.nodes for disk in self.disks(node)]
