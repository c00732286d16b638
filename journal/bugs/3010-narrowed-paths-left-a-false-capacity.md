# 3010. Narrowed paths left a false capacity

**Found** in the last check of a release, and traced by an independent test of the system's limits. After jumbo paths had narrowed, leaders were told under a quarter of the truth for 20 s, although blocks were on time again within 4 s.

**Cause.** The lost datagrams passed for a limit. Once the smaller size was found, the grant grew only as far as the traffic, and stood until its 20 s were over.

**Fix.** A grant ends once the node has been clear for 2 s, the lanes have all that they want, and the mean traffic is 1.5 times what the grant had measured (`has_limit_gone`).
If a path has been found to have narrowed, 0.7 of the load at the last cut is enough. Without that, one node of eight kept a grant that was near its load, in one run of two.
The grant is not simply taken back. A peer can lower its path's size at will, and could so end a true one.

**Tests.** `a_grant_from_a_spell_of_loss_ends_once_more_than_it_had_measured_is_carried` and `a_grant_near_the_load_ends_within_three_seconds_only_if_a_narrowed_path_explains_it`. Only the script covers the way from the paths to the law.

**What is left.** The capacity is false while the datagrams are lost, and for about 3 s more. If the load falls meanwhile, the grant still stands for 20 s.
