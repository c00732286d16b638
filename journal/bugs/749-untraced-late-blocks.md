# Some late blocks were never traced (open)

Recorded runs at 15% loss showed completions of 1.02 to 1.44 s, on earlier commits. There was no time to repeat them, so the cause is not known, and there is no test.
