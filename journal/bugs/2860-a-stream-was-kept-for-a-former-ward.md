# 2860. A fast stream was kept for a former ward

**Fixed.** At 320 MB/s a node's memory jumped from 460 to 840 MB after 8 s, and some trials failed at that moment. At 600 MB/s it took 1.6 GB.

- **Found by** reading the node's resident memory twice a second during `kestrel bench --rate 320 --cores 4`. The jump came at the same time as the stall "after 7.7 s" of earlier trials, and 8 s is how often partners are chosen afresh.
- **Cause:** a ward that has chosen other partners only stops sending statuses, and stays a ward for a second. It seems to lack every new set, so each was kept for 900 ms and not 250, with its parity.
  The bound on those sets grew with the stream. Faulting in the fresh pages held up the shards, and the allocator kept them afterwards.
- **Fix:** while over 128 MB of sets are kept, they wait only for wards that have been heard in the last 250 ms. The peak at 320 MB/s fell from 855 and 872 MB to 427.
- **Cost:** in a stream of over about 70 MB/s, a ward that falls silent is pushed only the sets of the last 250 ms, and may need repair for older ones.
- **Not chosen:** a lower bound on all kept sets. That takes from the leader with the most, which in one lane is the newest block.
- **Test:** `pushes::tests::a_fast_stream_is_kept_only_for_a_ward_that_still_sends_statuses`.
