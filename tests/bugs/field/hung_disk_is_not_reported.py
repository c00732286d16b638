"""2020: a node whose disk hangs draws laps, calls itself overloaded, and reports no disk fault. In the control the disk is sound."""
import os

import fieldlab as lab
from troubled_disk import bytes_per_block_byte

node, before, during = bytes_per_block_byte(0 if lab.CONTROL else 600_000, 7)
metrics, is_logged = node.metrics(), "or hang" in node.log()
has_fault, is_overloaded = metrics["kestrel_disk_fault"] == 1, metrics["kestrel_overloaded"] == 1
os.truncate("delay", 0)
recovers = lab.until(lambda: node.metrics()["kestrel_disk_fault"] == 0, 20)
lab.finish(during < 1.5 * before and has_fault == is_logged != lab.CONTROL and not is_overloaded and recovers,
           f"it receives {before:.2f} bytes for each of the blocks', and then {during:.2f}; "
           f"disk fault: {has_fault}, logged: {is_logged}, overloaded: {is_overloaded}, recovers: {recovers}")
