# 3306. A reload took a part of a config that did not start

**Found** by an independent test of the tools.

**Cause.** A reload read the files, and did not check the settings against their limits and each other.

**Fix.** It calls `Config::check`, as a start does.

**Test.** `reloading::a_reload_takes_nothing_from_a_config_that_would_not_start`.
