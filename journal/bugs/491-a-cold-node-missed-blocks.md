# 491. A node that started into a fast stream missed blocks

## The cause

In a profile at 250 MB/s the first block was lost after 96 ms, and the first worker started after 369. Jobs began once the *handled* sets were 128 ms ahead of a fixed rate.
A cold packet thread is slow, since it rebuilds every set itself and takes the page faults of over 100 MB. So the slower it was, the later it got help.
[The reader](../io-threads.md) once had the same mistake.

Lost blocks then kept it behind. In one such trial with 16 lanes, planning repair took 42% of the thread, and statuses 15%.

## The fix

A turn that leaves datagrams waiting under heavy load has the next one hand out all its jobs. A node without reader threads, as in `kestrel cluster`, still goes by the rate alone.

I also had workers touch new slabs ahead of their use (`7c6e1188`), expecting the page faults to matter as much. By itself that gained nothing measurable, and it took up to 8 MB, so it was removed.

Lowering the threshold was the other option. It must stay above one block, so by estimate help would still have taken 200 ms.

With the development build at 200 MB/s on a busy machine, two alternating pairs of runs lost 51 and 29 blocks of 61 before, and 3 and 0 of 75 with both changes. Its socket buffers are only 4 MB.
[The page on the packet thread](../packet-thread.md) has a quiet machine's runs: at 320 MB/s on 8 cores, six of six failed in their first second before, and none of six after.

The test is `a_node_that_falls_behind_gets_workers_however_few_sets_it_has_handled`. Without the fix it fails, at its deadline.
