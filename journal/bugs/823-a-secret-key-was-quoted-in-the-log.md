# Bug 823: a secret key was quoted in the log

- **Found by** an independent test of keys and spares.
- **Seen:** `validator_file` named the key file.
- **Cause:** A TOML error quotes its line.
- **Fix:** A file in which no line sets a value is not quoted. That covers configs and epochs too, and a scenario of one word.
- **Test:** `a_secret_that_is_named_in_place_of_another_file_is_not_quoted`
