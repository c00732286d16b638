# 561. A transport took more memory than its guide allowed

**The guide's allowance was wrong, and has changed. The node takes about what it did.** Under overload it can still pass the allowance.

The guide allowed 50 MB or four largest blocks beyond `memory_bytes`. Among four real nodes with four lanes of 8 MB, a transport took 160 to 260 MB more.

## Where it goes

This is the peak under `heaptrack`, at 76 MB/s with `memory_bytes` of 200 MB.

| | MB |
| --- | --- |
| slabs beyond `memory_bytes`: sets that are arriving, being sent, kept for partners or idle | 112 |
| the reader's queue | 28 |
| whole shreds | 12 |
| all else on the heap | 27 |

The allowance left out the lanes, the process itself and its queues. I expected the excess to follow the stream's rate, but at these rates it follows the bytes of a slot.
These are single runs on a busy machine, with `memory_bytes` of 600 MB:

| blocks | MB/s | MB beyond it | the guide now allows |
| --- | --- | --- | --- |
| four lanes of 8 MB | 40 | 164 | 228 |
| the same | 76 | 170, and 159 before | 228 |
| one lane of 32 MiB | 81 | 159, and 185 before | 234 |
| four lanes of 8 MB, overloaded, with blocks up to 6 s late | 143 | 680 | |

The last row is from before the work on [bug 560](560-overloaded-lanes-accept-blocks-that-come-late.md).

## The options

| option | outcome |
| --- | --- |
| Size the pool of idle slabs by the parity in use | Built. It could keep a third of all rows in use, and a transport's blocks are such rows. So one burst could leave a third of `memory_bytes` idle for good. The gain in the peak is within the noise. |
| Let blocks in flight push out the oldest whole ones | Not built. Most is in flight when peers are late, which is when they repair from those blocks. The queues alone could still pass 50 MB. |
| Free a set's parity once no ward lacks it | Not built. By estimate it saves 20 MB at this rate, and a new ward would need the set coded again. |
| State the allowance that holds | Done. Its term of 1.5 s is from full nodes in `kestrel bench`, which take 225 MB at 160 MB/s and 320 at 250. |

The pool's test is `the_blocks_that_stay_in_memory_do_not_keep_the_buffers_of_a_burst`. Its three older tests changed only their calls. No test in the repository measures the allowance.

## Under overload (open)

`tests/bugs/record/known_561_overloaded_transport_memory.py` measures it. In four runs a node took 198 to 222 MB. The allowance follows the rate that is accepted, and was 166 to 235 MB, so one run passed.

This is one node's peak under `heaptrack`, with `memory_bytes` of 20 MB.

| | MB |
| --- | --- |
| slabs: the whole blocks, the node's own, those kept for partners, and idle ones | 77 |
| the reader's queue | 25 |
| the API's buffers, for blocks that wait to be taken | 22 |
| all else on the heap | 33 |
| resident beyond the heap, with the profiler's own | 37 |

No one part is to blame, so a fix needs one budget across the API, the reader and the broadcast. The rebuilt sets of unfinished blocks were also counted nowhere, although they were small here.

## A budget for the blocks in flight, which was not enough

A transport now has one room for its unfinished blocks (`standalone/budget.rs`): three largest blocks for each lane, 32 MB, or half a second of the stream, whichever is most.
While its packets wait 100 ms or its buffers overflow, they get half of it. Its own blocks' laps and the sets for its wards get the other half.
The two tests in `broadcast/tests/broadcast/memory.rs` failed without it.

These are the nodes' peaks in MB, on a busy machine, with `memory_bytes` of 20 MB. The budget then had four blocks for each lane, and also applied while the gauge was full.

| four nodes and four lanes | without | with | allowed |
| --- | --- | --- | --- |
| 8 MB every 200 ms on four cores, two runs | 281 to 443 | 250 to 278 | 248 |
| 2 MB every 50 ms on two cores, two runs | 185 to 193 | 175 to 192 | 152, or more at a high rate |

As many blocks were completed with it as without. Twice the room gained next to nothing.

What is left is outside the broadcast: the API's buffers (28 MB at one peak), the reader's queue and buffers (35), the program (27), the relay's queue, idle slabs and the allocator's waste.
Together they pass the guide's 100 MB. Counting those too is left to try. There was no time for it.

The cost is that an overloaded transport must repair or fetch what it has dropped, and helps its wards less.

With the final budget the script passed three runs of three, with 213, 201 and 182 MB against 264, 241 and 192. It did so only because many blocks were accepted: at a low rate the guide allows 152.

## A bound on the mailbox, which was not enough either

Under `heaptrack`, 40 of a node's 176 MB were pieces of blocks that waited for the packet thread, and 69 were its own blocks, which one long turn had taken together.
The same workload completed hardly any block of another leader, which was [bug 652](652-starved-leaders-take-too-much.md).

The mailbox now holds 2 MiB of blocks. In two runs each on a saturated machine, the highest peak was 193 and 186 MB without that bound, and 173 and 138 with it, where 152 are allowed.

Presumably the rest of the pieces now wait in the API's windows, of 4 MiB for a call and 128 MiB for a connection. Nothing counts those, or the reader's 25 MB. The next step is to refuse a block before its bytes are read, while earlier ones have waited long.
