# Bug 427: a transport was ready although its peers had other settings

**Found** by a review of the journal. It has the cause, the fix and the cost of [712](712-ready-with-other-settings.md).

**Test.** `a_transport_whose_peers_have_other_settings_is_not_ready`
