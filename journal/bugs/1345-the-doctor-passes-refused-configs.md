# Bug 1345: the doctor passes configs that do not start (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** It exited with 0 on an empty certificate, on the validator's key as `spare_key_file`, and on 0.0.0.0 as `public_address`. The node refused each.
- **Cause:** Those checks are made only by a start.
- **Fix:** None yet.
- **Test:** `tools/doctor_passes_configs_that_do_not_start.py` is expected to fail.
