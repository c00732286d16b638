# Fixes that are not merged

`late-blocks.patch` has fixes for bugs 781, 782, 825 to 832, 843 and 845, and marked tests for 430, 716, 742, 750, 842 and 844. It has not been through CI, and the script of 828 still fails with it.
Apply it with `git apply --3way`.
