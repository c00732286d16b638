# Catching up within a disk limit

**The problem.** An id proves its ancestors, so repair walked backwards from a named root, and nothing could be rooted until the walk
met the old root. But only rooted blocks can move to the archive. A node that was further behind than its limit therefore had to hold
the whole gap on its disk.

**The choice** is to go both ways (D8). The node first traces the chain backwards by its headers alone, which leaves a *trail* of ids.
It then fetches and roots the oldest 64 at a time, as the archive makes room. The trail holds at most 4,096 blocks. Of a longer chain it keeps
the oldest 1,024 and a sample of the rest, and each gap is traced again when the root comes near it.

| option | why not |
| --- | --- |
| Keep every id. | Memory would grow with the chain. |
| Drop every second entry at each overflow. | Rejected by arithmetic. The gaps grow geometrically, and tracing them again is quadratic. Ids are hashes, so dropping the greatest gives an even sample with no state. |
| Put the parent's id in every header. | Tracing would then take one header for each block, and not one for each set. It does not fit the datagram. |

**The first try overshot.** With room for 100 blocks, the node held 141. The ordinary repair of missing parents went on fetching
backwards beside the trail. With a limit, blocks up to the named root are now left to the trail, and blocks that do not connect may
take only half of the disk. [The explorer](explorer.md) then found four ways past that half: blocks that the client fetched or awaited, named roots
that were not traced yet, blocks on their way to the disk, and a gap that was fetched forwards before any root was named. All now count.
The node's own blocks still do not.

**An engine that replays old heights one by one** waited 1.2 s for each, because every named block first gave its trees time to deliver.
A named block is now fetched at once if the last three polled peers had reached its slot a repair delay ago. With round trips of
10 ms, 100 heights took under 25 ms each.

**Other work must not hold it up.** If the oldest 64 are wrong roots or a dead fork, eight later blocks are traced besides (bugs [245](bugs/245-wrong-roots-held-up-the-right-ones.md) and [265](bugs/265-a-traced-dead-fork-holds-up-the-right-roots.md)).
Old damaged blocks go last, eight at a time in turns of 1 s, since some may be lost everywhere.
A wait for a block expires unless it is repeated, so abandoned ones do not push out a live one.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **D7.** A node without a root may be given a *start*, which is a block that becomes its first root without its ancestors.
  - The request is on disk before it is confirmed. Until the block is held, another start replaces it, and so does a root of a later slot that does not descend from it.
    Meanwhile any other root up to the start's slot is an error. A root that was waiting is refused, even a final one, once the chain has begun after it.
  - No slot before the start is reported missing. The node does fetch the proofs of such slots, which are unconfirmed until it has their epochs or blocks (E2).
  - It *fills in* the earlier chain only through the parent of its first block, which that block's id covers. It adds an ancestor that it holds already without being asked, so the chain may begin before the given start. It prunes earlier forks only once it has filled in past them.
- **D8.** A node traces a named root backwards by its headers, in memory that does not grow with the distance. It then fetches and roots the ancestors forwards.
  - On a long way from distant peers it also asks for the headers of *stretches* of earlier slots, before it knows their ids. Those count only once a known id leads to them. No peer calls its archive for a stretch.
  - It fetches 192 sets at once, or up to four times as many if its store has taken that many in the last few round trips. The bound in the next rule grows alike.
  - A set that was fetched long after its slot is *bulk*. A store with a limit [may put it off](../docs/storage.md#who-gets-room), with its witness, and the node asks for no more while 8 MiB wait.
  - No other set waits for room, so a node goes over its limit while its archive is down. Blocks that do not connect, and that its client has not asked for, then get only [a share](../docs/storage.md#who-gets-room).
  - While the way to a named root has more blocks than the node fetches at once, it fetches no bulk set that only a peer or a held block has named.
