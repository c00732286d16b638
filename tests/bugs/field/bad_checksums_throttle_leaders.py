"""One validator, which does not lead, gives 1% of its datagrams a wrong UDP checksum, and every leader slows down.

No link has a limit. After 8 s of smaller blocks, the blocks grow to size=BYTES. Further arguments: slot=MS and nodes=N.
In the control the same share of its datagrams is lost. Nine tenths of the slots must get their block, and none be refused.
"""

from hostlab import (
    CONTROL,
    Node,
    are_on_time,
    finish,
    launch,
    nft,
    option,
    stream,
    wire,
    write_validators,
)

size, slot_ms = option("size", 600_000), option("slot", 100)
nodes = [Node(n) for n in range(option("nodes", 10))]
leaders, sound = nodes[1:4], nodes[1:]
wire(15, spoilt=0 if CONTROL else 0.01)
if CONTROL:
    nft("table ip f { chain c { type filter hook forward priority 0; iifname port0 numgen random mod 100 == 0 drop; }; }")
write_validators(nodes, leaders, f"slot_ms = {slot_ms}\nmax_block_bytes = {size}")
launch(nodes)
stream(leaders, size // 3, 8)
blocks, refusals = stream(leaders, size, 12)
capacity = leaders[0].metric("capacity_bytes_per_second") / 1e6
wrong, full = (sum(int(it.sh(f"nstat -asz {name}").split()[-2]) for it in sound) for name in ("UdpInCsumErrors", "UdpRcvbufErrors"))
assert full == 0 and (CONTROL or wrong > 0), f"{wrong} wrong checksums, and {full} full buffers"
led, slots = sum(sent < blocks[0][1] + 12e9 for _, sent in blocks), 12_000 // slot_ms
finish(
    are_on_time(sound, blocks) and not refusals and led >= 0.9 * slots,
    f"with {wrong} wrong checksums, {led} of {slots} slots got their block, {len(refusals)} were refused, and the capacity is {capacity:.1f} MB/s",
)
