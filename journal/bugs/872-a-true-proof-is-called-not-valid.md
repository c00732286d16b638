# Bug 872: a true proof was called not valid

- **Found by** an independent test of the operator's tools.
- **Seen:** With hexadecimal that was wrapped, or had `0x` or a byte order mark.
- **Cause:** Text that did not decode was judged as the proof's bytes.
- **Fix:** Those forms are read, and other text is bad input, with exit code 2.
- **Test:** `hexadecimal_is_read_as_common_tools_write_it_and_other_text_is_no_verdict`, and its script
