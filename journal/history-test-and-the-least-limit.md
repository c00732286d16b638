# The history test asked for a limit that is not promised

`just history-s3` failed once in CI: a node did not get within its limit of 8 MB, and had 29 MB.

The test's blocks have 1 MB, but its validator file allowed 8 MB. The segments from the root on stay while a folder holds less than four of the
largest blocks, which was 32 MB there. Usually those segments are few. If the late joiner fills in the chain after the last new block, as it does
when the S3 server thaws late, the whole history lies behind its root, and stays. Its oldest block is then also the last that it wrote, so
`archived_before` rightly stays 0, where the test waited for more. Putting off the fill by 9 s made the same wait fail.

Two mends were weighed. Letting every limit win would have a node with a limit of 0 upload each live set and serve its forks from the archive.
So the test changed instead: its validator file now states its blocks' true size, so that the same limit is promised whatever the order
of the writes, and a node shows that it has moved blocks by either figure. Every node must still read blocks back from the archive.
