"""Loss, cuts and partitions, made by nftables in the audit's own network namespace."""

import json
import subprocess
import threading

from spec.wire import MAX_DATAGRAM, MESSAGE

# A flood comes from here. It is counted at the last step before the socket, and never lost.
_STRANGERS = "127.1.0.0/16"


def _nft(*arguments, script=None):
    command = ["nft", *arguments]
    return subprocess.run(
        command, input=script, stdout=subprocess.PIPE, text=True, check=True
    ).stdout


class Network:
    """The links of one cluster, whose node N has the UDP port `base + N`."""

    def __init__(self, base, nodes):
        self._base, self._table = base, f"inet audit{base}"
        self._lock = threading.Lock()
        self._loss, self._cut, self._side, self._isolated = 0, set(), set(), False
        _nft("-f", "-", script=f"""table {self._table} {{
            counter seen {{}}
            counter lost {{}}
            counter oversized {{}}
            counter junk {{}}
            chain faults {{}}
            chain input {{
                type filter hook input priority 0
                udp dport {base}-{base + nodes - 1} ip saddr {_STRANGERS} counter name junk accept
                udp dport {base}-{base + nodes - 1} counter name seen jump faults
            }}
        }}""")  # fmt: skip
        self._apply()

    def _ports(self, nodes):
        return "{" + ", ".join(str(self._base + node) for node in nodes) + "}"

    def _apply(self):
        # The dishonest validator sends from a port outside this range.
        honest = f"udp sport {self._base}-{self._base + 99}"
        rules = [f"{honest} udp length > {MAX_DATAGRAM + 8} counter name oversized"]
        if self._isolated:
            rules.append(f"{honest} drop")
        if self._cut:
            rules += [f"udp {end} {self._ports(self._cut)} drop" for end in ("sport", "dport")]
        if self._side:
            side = self._ports(self._side)
            rules.append(f"udp sport {side} udp dport != {side} drop")
            rules.append(f"udp sport != {side} udp dport {side} drop")
        if self._loss:
            rules.append(f"numgen random mod 100 < {self._loss} counter name lost drop")
        script = [f"flush chain {self._table} faults"]
        script += [f"add rule {self._table} faults {rule}" for rule in rules]
        _nft("-f", "-", script="\n".join(script))

    def lose(self, percent):
        with self._lock:
            self._loss = percent
            self._apply()

    def cut(self, node, off=True):
        with self._lock:
            self._cut = self._cut | {node} if off else self._cut - {node}
            self._apply()

    def partition(self, side):
        """Parts these nodes from all others. With none, it ends the partition."""
        with self._lock:
            self._side = set(side)
            self._apply()

    def isolate_all(self, isolated=True):
        """Nothing that an honest node sends arrives."""
        with self._lock:
            self._isolated = isolated
            self._apply()

    def thin_shreds(self, node):
        """Only one shred in a hundred reaches the node, but messages do as before."""
        shreds = f"udp dport {self._base + node} @th,72,8 != {MESSAGE}"
        _nft("-f", "-", script=f"add rule {self._table} input {shreds} numgen inc mod 100 > 0 drop")

    def counters(self):
        listing = json.loads(_nft("-j", "list", "counters", "table", *self._table.split()))
        counters = (item["counter"] for item in listing["nftables"] if "counter" in item)
        return {counter["name"]: counter["packets"] for counter in counters}

    def close(self):
        _nft("delete", "table", *self._table.split())
