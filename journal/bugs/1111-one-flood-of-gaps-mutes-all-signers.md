# 1111. One leader's flood of gaps kept out every signer's witnesses there

**Seen** by an independent tester, from reading.

**Cause.** Untaken shreds of skipped slots were dropped while half of the ration of gaps was spent, whoever had spent it.

**Fix.** Only the signer that has itself spent that half is refused.

**Tests.** `one_leaders_flood_of_a_gap_keeps_out_no_witness_of_another`, which fails without the fix.

**Cost.** None. Each signer's own ration still bounds its witnesses.
