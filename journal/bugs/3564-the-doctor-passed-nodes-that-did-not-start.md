# 3564. The doctor passed three set-ups that did not start

**Found** by an independent test of the tools.

**Cause.** It tried neither the TCP ports, nor the note beside the key, nor `[start]`.

**Fix.** It binds the API's and the metrics' TCP addresses unless the node is running. It checks that the note could be written, and writes nothing. `Node::check_folder` takes the config's start by the same code as a start does.

**Tests,** in `doctor`: `the_doctor_fails_a_tcp_port_that_another_program_has`, `the_doctor_fails_a_key_whose_use_the_node_could_not_note` and `the_doctor_fails_a_start_whose_epoch_the_node_would_refuse`.
