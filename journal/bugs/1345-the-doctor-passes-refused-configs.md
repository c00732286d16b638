# Bug 1345: the doctor passed configs that do not start

- **Found by:** an independent test of the operator's tools.
- **How it showed:** It exited with 0 on an empty certificate, on the validator's key as `spare_key_file`, and on 0.0.0.0 as `public_address`.
- **Cause:** Those checks lay among the steps of a start.
- **Fix:** They are in `Config::check` and the API's `Options::check`, which a start and the doctor both call. So is that of a transport's settings, which the doctor had skipped too.
- **Test:** `the_doctor_fails_a_config_that_the_node_would_refuse`, and `tools/doctor_passes_configs_that_do_not_start.py`, which failed without the fix.
- **Cost:** None.
