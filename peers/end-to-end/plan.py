"""Who is compared, and on which networks."""

from dataclasses import dataclass, field

KB, MB = 1000, 1000_000


@dataclass(frozen=True)
class Contestant:
    """The program `node-<program>`, with each setting in the variable `PEERS_<name>`."""

    program: str
    settings: dict[str, str] = field(default_factory=dict)

    @property
    def is_peer(self) -> bool:
        """Bare TCP checks and authenticates nothing, so it is a yardstick and not a peer."""
        return self.program not in ("kestrel", "tcp")


# No one setting of a peer is best in every row, so all of them run everywhere.
CONTESTANTS = {
    "transport": Contestant("kestrel"),
    "full-node": Contestant("kestrel", {"LEDGER": "true"}),
    "gossip-5": Contestant("gossipsub", {"D": "5"}),
    "gossip-8": Contestant("gossipsub", {"D": "8"}),
    "gossip-flood": Contestant("gossipsub", {"D": "5", "FLOOD": "true"}),
    "cw-broadcast": Contestant("commonware"),
    "cw-coded": Contestant("commonware", {"CODED": "true"}),
    "bare-tcp": Contestant("tcp"),
}


@dataclass(frozen=True)
class Phase:
    """Consecutive blocks of one size."""

    size: int
    measured: bool = True


def warm_up(size: int) -> Phase:
    return Phase(size, measured=False)


@dataclass(frozen=True)
class Scenario:
    """A network, and the blocks that one set of processes sends over it."""

    nodes: int
    phases: tuple[Phase, ...]
    mbit: int = 1000
    one_way_ms: int = 25
    loss_percent: int = 0


# TCP is fastest once larger blocks have opened its windows.
LARGEST_FIRST = (warm_up(MB), warm_up(MB), Phase(MB), Phase(100 * KB), Phase(2 * KB))
# Under loss, a backlog of large blocks would delay the small ones behind it.
SMALLEST_FIRST = (warm_up(100 * KB), Phase(100 * KB), warm_up(MB), Phase(MB))

SCENARIOS = {
    "wan-16": Scenario(16, LARGEST_FIRST),
    "wan-4": Scenario(4, LARGEST_FIRST[1:]),
    "lan-4": Scenario(4, LARGEST_FIRST[1:], mbit=10_000, one_way_ms=0),
    "loss-1": Scenario(16, SMALLEST_FIRST, loss_percent=1),
    "loss-5": Scenario(16, SMALLEST_FIRST, loss_percent=5),
    "loss-15": Scenario(16, SMALLEST_FIRST, loss_percent=15),
}
