# 3502. A restart brought back the config's start over a confirmed one

**Found** by an independent test of the core. The peers had forgotten the config's start, so the node never caught up.

**Cause.** The config's start was applied at every start of the process, so that a mistyped one could be corrected there.

**Fix.** The instructions also store the config's starts, as `configured_starts`. A config replaces the stored starts only if its own differ from those. They are noted after they are taken, so a crash between the two applies the config again.

**Cost.** One more key in a JSON record, which earlier programs ignore. A folder that lacks the key takes the config's start once more. To return to an unchanged config's start, name it with `set-root --start`.

**Test.** `joining::a_configured_start_replaces_the_clients_only_if_it_has_changed`.
