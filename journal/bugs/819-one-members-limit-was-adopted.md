# One member's limit was adopted

An independent test of the wire found this. A new process adopted the limit of half of its panel's seats, which one liar could hold, and honest leaders then refused blocks.
Half of the panel's members, and at least two, must now agree. So one of two validators has to measure for itself.
The test is `a_new_process_adopts_no_limit_from_a_few_members_with_many_seats`.

**Cost.** With two validators, a new process adopts no limit. What that does to its first blocks was not measured.
