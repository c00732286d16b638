"""A stand-in for consensus, which has blocks published and names the final ones."""

import json
import os
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from nacl.signing import SigningKey

from harness import sleep_until, wait_for
from harness.api import pb
from storm.host import Host
from storm.machines import Router
from storm.rules import Entry, place_of

# A block is built on once so many hosts have connected it, so no lost disk loses it.
_QUORUM = 3
_FINAL_AFTER = 1.2


def address(index):
    return f"10.0.{index}.2:9000"


class Ledger:
    def __init__(
        self,
        folder,
        stakes,
        lanes,
        slot_ms,
        limit,
        schedule="clock",
        books=(),
        mtu=9000,
        epoch_slots=None,
    ):
        self.folder, self.lanes, self.slot_s, self.limit = folder, lanes, slot_ms / 1000, limit
        self.on_clock, self.record, self.hosts = schedule == "clock", [], []
        self.router = Router(mtu)
        self.secrets = [SigningKey.generate() for _ in stakes]
        self.keys = [bytes(secret.verify_key) for secret in self.secrets]
        self.genesis = int(time.time()) + 1
        file = {
            "cluster": os.urandom(32).hex(), "genesis_unix_ms": self.genesis * 1000, "lanes": lanes,
            "schedule": schedule, "slot_ms": slot_ms, "max_block_bytes": limit,
        }  # fmt: skip
        if self.on_clock:
            file["leaders"] = [key.hex() for key in self.keys]
        self.stakes, self.books, self.epoch_slots = stakes, books, epoch_slots
        if epoch_slots:
            file["last_slot"] = epoch_slots - 1
        members = [
            {"key": key.hex(), "stake": stake, "address": address(n), "link_mbit": 1000}
            | ({"books_slots": True} if n in books else {})
            for n, (key, stake) in enumerate(zip(self.keys, stakes))
        ]  # fmt: skip
        tables = (
            "\n".join(f"{k} = {json.dumps(v)}" for k, v in it.items()) for it in [file, *members]
        )
        (folder / "validators.toml").write_text("\n[[validator]]\n".join(tables) + "\n")
        self.note("setup", file=file | {"validator": members, "protocol": {}})
        self.cut, self.size, self.states_length = [""] * lanes, lambda: 0, lambda: True
        self.signed = defaultdict(list)
        self.forks, self._lags_until = 0.1, 0
        self._parents, self._holders, self._backed = {}, defaultdict(set), [[] for _ in self.cut]
        self._halting, self._pool = threading.Event(), ThreadPoolExecutor(400)
        self._leader = threading.Thread(target=self._lead, daemon=True)

    def note(self, op, **fields):
        self.record.append(entry := Entry(op=op, t=time.time(), **fields))
        return entry

    def add_host(self, secret, settings="", file_system=None):
        self.hosts.append(Host(self, len(self.hosts), secret, settings, file_system))
        self.note("host", host=len(self.hosts) - 1, key=self.hosts[-1].key.hex(), settings=settings)
        return self.hosts[-1]

    def running(self):
        return [host for host in self.hosts if host.process]

    def place(self, slot, lane):
        return slot * self.lanes + lane

    def slot_of(self, block):
        return place_of(block) // self.lanes

    def slot(self):
        return int((time.time() - self.genesis) / self.slot_s)

    def leader_of(self, slot, lane):
        return self.keys[self.place(slot, lane) % len(self.keys)]

    def epoch(self, first):
        """The same validators, whose stakes differ by up to a fifth from those of the file."""
        draw, members = random.Random(first), []
        for n, (key, stake) in enumerate(zip(self.keys, self.stakes)):
            named = {"booking_key" if n in self.books else "key": key}
            stake = int(stake * draw.uniform(0.8, 1.2))
            members.append(pb.Validator(stake=stake, address=address(n), link_mbit=1000, **named))
        last, leaders = first + self.epoch_slots - 1, self.keys if self.on_clock else []
        return pb.Epoch(first_slot=first, last_slot=last, validators=members, leaders=leaders)

    def give_epochs(self, host, known):
        for first in range(self.epoch_slots, self.slot() + 2 * self.epoch_slots, self.epoch_slots):
            if first not in known:
                host.add_epoch(self.epoch(first))

    def hear(self, event):
        if not event.replayed and event.t > event.at + 2:
            self._lags_until = event.t + 0.5
        if event.op == "complete":
            self._parents[event.block] = event.parent
        elif event.op == "connected" and event.host not in self._holders[event.block]:
            self._holders[event.block].add(event.host)
            if len(self._holders[event.block]) == _QUORUM:
                self._backed[place_of(event.block) % self.lanes].append(event.block)

    def _best_chain(self, lane):
        """From the latest backed block that descends from the cut, back to the cut."""
        root = self.cut[lane]
        above = [block for block in self._backed[lane] if place_of(block) > place_of(root)]
        for tip in sorted(above, key=place_of, reverse=True):
            chain = [tip]
            while place_of(chain[-1]) > place_of(root):
                chain.append(self._parents[chain[-1]])
            if chain[-1] == root:
                return chain
        return [root]

    def _lead(self):
        slot = -1
        while not self._halting.is_set():
            slot = max(slot + 1, self.slot())
            sleep_until(self.genesis + slot * self.slot_s - 0.02)
            # While this process is behind the events, all that it built would be forks.
            if time.time() < self._lags_until:
                self.note("skipped")
                continue
            last, tips = slot - _FINAL_AFTER / self.slot_s, []
            for lane in range(self.lanes):
                chain = self._best_chain(lane)
                tips.append(next((it for it in chain if self.slot_of(it) <= last), chain[-1]))
                parent = chain[:2][-1] if random.random() < self.forks else chain[0]
                for host in self.hosts:
                    # Every host of the leader is asked, so only the nodes keep it from signing twice.
                    if host.is_up and host.key == self.leader_of(slot, lane):
                        self._pool.submit(self.propose, host, slot, lane, parent)
                    elif host.is_up and not self.on_clock:
                        self._pool.submit(self._open, host, slot, lane)
            self.cut = self.note("final", tips=tips).tips

    def _open(self, host, slot, lane):
        host.call("OpenSlot", slot=slot, lane=lane, leader=self.leader_of(slot, lane))

    def propose(self, host, slot, lane, parent):
        if not self.on_clock:
            self._open(host, slot, lane)
        host.publish(slot, lane, parent, self.size())

    def begin(self):
        self._leader.start()

    def halt(self):
        self._halting.set()
        if self._leader.is_alive():
            self._leader.join()
        self._pool.shutdown()
        self.note("halt")

    def wait_to_root(self, host, slot):
        wait_for(
            lambda: min(map(self.slot_of, host.roots_seen)) >= slot,
            f"host {host.index} to root slot {slot} in every lane",
        )

    def name_roots(self, host):
        host.name_cut(self.cut)
        return host.status()
