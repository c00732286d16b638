# 3563. Commands took another node for their config's

**Found** by an independent test of the tools. The doctor and `status --wait` passed a node that could not start, since another had its ports. With a copied token, `forget` would have reached that other node too.

**Cause.** Nothing compared the node that answered with the config.

**Fix.** Every command that takes its address from a config first compares the node's cluster and key with the config's, where it can read those files. A spare's key is its validator's, so two hosts of one validator are not told apart. `--api` skips the comparison.

**Cost.** One `GetStatus`, and one reading of the validator file, for each command. `kestrel forks` took 14.5 ms with the comparison and 13 ms without, and 62 ms with a file of 10,000 validators (means of 40 runs of the dev build, on a busy machine).

**Test.** `doctor::no_command_takes_another_node_on_the_configs_port_for_its_own`.
