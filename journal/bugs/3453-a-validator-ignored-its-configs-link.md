# 3453. A validator ignored `link_mbit` in its config

**Found** by an independent test that followed the guides.

**Cause.** The config's figure counted only while no epoch listed the node. An entry without one meant an unlimited link.

**Fix.** The config's figure counts whenever the entry has none. It paces only this node: peers still plan by the entry.

**Test.** `entries::a_validators_own_figure_for_its_link_counts_unless_its_entry_has_one`.
