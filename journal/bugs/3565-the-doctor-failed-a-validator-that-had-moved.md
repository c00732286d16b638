# 3565. The doctor failed a running validator whose port an epoch had changed

**Found** by an independent test of the tools.

**Cause.** It went by the validator file alone, and asked whether the node was running only if it could not bind the port in that file.

**Fix.** It asks the node before it binds anything. Since the fix of 3016 it also goes by the folder's epochs.

**Test.** `doctor::the_doctor_asks_a_running_node_although_the_port_that_it_would_probe_from_is_free`.
