# Bug 3309: `kestrel forget --lane 1` deleted the blocks of every lane

- **Found by** an independent test of the operator's tools.
- **Seen:** The command exited with 0, and the final blocks of lane 0 were gone. So it was with a lane that does not exist.
- **Cause:** `--lane` was among the options that all commands share, and thirteen commands did not read it. The Rust client and the library dropped a handle's lane from this call too.
- **Fix:** Only the commands that heed a lane have the option, so the others refuse it with 2. `send` takes it only with `--to-leaders`. A handle for one lane of several refuses `forget_before`.
  The same search found that `--api` silently overrode `--config`, so a deletion could go to another node than the config's. `forget` now refuses the two together.
  Refusing that for all commands broke a signer that is given both, so elsewhere the help says which one counts.
- **Test:** `a_command_refuses_an_option_that_it_would_not_heed`.
- **Cost:** A script that passes a needless `--lane`, or a program that forgets through a lane's handle, must drop the lane.
