"""2020: a node whose syncs take 2 s is sent the stream several times over, drops it, and logs nothing. In the control they take 20 ms."""
import fieldlab as lab
from troubled_disk import bytes_per_block_byte

node, before, during = bytes_per_block_byte(20 if lab.CONTROL else 2000, 4)
is_logged = "the disk is too slow" in node.log()
lab.finish(during < 1.5 * before and is_logged != lab.CONTROL,
           f"it receives {before:.2f} bytes for each of the blocks', and then {during:.2f}; the disk is in its log: {is_logged}")
