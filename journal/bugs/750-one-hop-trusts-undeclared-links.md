# A block in one hop trusts undeclared links (open)

A review of the control loop found this. A leader that declares no link is taken to have 1 Gbit/s until it measures less, and so sends too many copies.

There was no time for a fix. Behind a policer it is part of [bug 742](742-a-policer-is-never-measured.md), whose marked test it shares.
