# Bug 758: four checks of the audit were made looser (open)

- **Found by:** a review of the documents, the journal and the tests.
- **How it shows:** `do_not_connect` sends no burst, after reaching 2.19 MB of 2. `at_every_height` warms up longer, after 7.1 MB of 7, and waits until its figure is low enough. `smaller_than_the_chain` allows 60 s for each block of its set-up. `partners_push_only` tries blocks until one passes.
- **Cause:** The checks were changed when they failed. See [the races in the audit](../races-in-the-audit.md).
- **Done:** Each first form is back, beside the looser one, as an expected failure that may pass.

| first form | passes, at loads of about 120 on 23 cores | why it cannot replace the looser one |
| --- | --- | --- |
| `do_not_connect`, `burst` | 9 of 9 | The limit refuses no live write, so it fails if the archive's thread stalls. |
| `at_every_height`, `at_once` | 9 of 9, in both forms | It has failed one run of five on a quieter machine, and the passing peaks of memory were never traced. |
| `partners_push_only`, `first` | 9 of 9, in all three forms | Nodes push blindly if the audit itself is kept from answering. |
| `smaller_than_the_chain`, `clock_in_a_minute` (with `--long`) | 0 of 8 | Of the first seven, two failed in the set-up. Five failed in catching up, where the looser form has the same waits ([bug 757](757-some-tests-fail-by-chance.md)). |

- **Still open:** CI does not fail if a first form does. All four passed one more run, at a load of about 40. None was run on a quiet machine.
