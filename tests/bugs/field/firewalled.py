"""A validator with four shards, behind a firewall that admits only its peers' listed port. In the control it has one shard."""

from hostlab import CONTROL, PORT, Node, launch, stream, write_validators


def stream_through_the_firewall():
    """Returns the other nodes, the one behind the firewall, and the blocks."""
    *others, walled = nodes = [Node(n) for n in range(5)]
    walled.settings += f"\nshards = {1 if CONTROL else 4}"
    walled.sh(
        "nft add table ip f; nft add chain ip f i '{ type filter hook input priority 0; }';"
        f"nft add rule ip f i iifname eth0 udp sport != {PORT} drop"
    )
    write_validators(nodes, nodes[:2])
    launch(nodes)
    blocks, _ = stream(nodes[:2], 200_000, 10)
    assert len(blocks) >= 8, "too few blocks were published"
    return others, walled, blocks
