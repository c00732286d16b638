# Bug 2010: an empty log level hid every warning

- **Found by** a trial of configs as templates leave them.
- **Seen:** `level = ""` was taken for `error`.
- **Cause:** The logging library parses it so.
- **Fix:** The config is refused, and the error names the levels. Taking it for the default would hide that a variable of the template was not set.
- **Test:** `an_empty_level_is_refused_with_the_names_of_the_levels`.
