# 3411. A third that lies can feign a limit on the way out (open)

**Found** by a study of slow machines, in the simulator: 200 validators without limits, of which a third of the stake sends false receipts. Leaders were told 0.1 MB/s, and refused 4 of 15 blocks.

**Cause.** A period's median is over the peers whose receipts came in it, and three are enough. A node that sends 1 Mbit/s has few, and liars can make themselves heard.
In one trace 51 of 200 nodes had a grant. The first eight had read 90% loss on the way out and nothing on the way in, and granted 5.9 Mbit/s. With the liars' own third, such nodes can make up the median.

**Now.** That seed refuses and cuts nothing, but only since its stream has changed. Nothing has been fixed, and there is no test.

**To try.** Count the flows that were not heard in a period with their last figures, or require that the flows heard carry half of what the node has sent.
