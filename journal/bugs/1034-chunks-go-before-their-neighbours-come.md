# Bug 1034: parts of a slow archive were downloaded several times

- **Found by:** an independent test of the core, which ran the script of [802](802-downloads-expired-on-their-way.md) again.
- **How it showed:** From an archive of 60 Mbit/s, a peer rooted 7 to 30 of 30 blocks in 105 s, for up to 800 MB of downloads. The link could carry their 240 MB in 32 s.
- **Cause:** There were two. The peer fetched forwards to its named root, and also backwards from its server's tip: a trace showed requests for 20 segments at once, where the server keeps 6. And a set that lies across two chunks needs both, but the first lost its place while the second was on its way.
- **Fix:** While the way to a named root fills its window, no bulk block is fetched that only a peer or a held block has named. A chunk keeps its place while a query that needs it waits for a download. The script then took 36 s and 252 MB, against 73 s and 545 MB, in one run each.
- **Test:** `a_node_that_is_far_behind_a_named_root_does_not_also_fetch_backwards_from_its_peers_tips`, `a_chunk_stays_while_a_set_that_lies_across_it_waits_for_the_next`, and `field/slow_archive_serves_no_peer.py`.
- **Cost:** The old blocks above a far root come only after those below it, unless the client asks for them.
