# Bug 2009: a spell of loss excused a proof for good

- **Found by** a reading of the changed checkers. [Bug 796](796-sound-runs-failed.md) had loosened this one.
- **Cause:** No proof was owed if the loss reached 90% at any moment of the 3 s after the versions were sent.
- **Fix:** Such a spell only puts the deadline off to the end of the run. It excuses the proof only if it overlaps the sending or the second after it. Nothing excuses it once two versions are complete at nodes that keep their disks.
- **Tests:** `a_short_spell_of_heavy_loss_after_the_versions_were_sent_excuses_no_missing_proof` and `two_completed_versions_are_owed_a_proof_whatever_the_weather_was`.
