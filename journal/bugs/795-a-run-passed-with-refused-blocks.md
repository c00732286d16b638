# A run passed with refused blocks

An independent test of networks found this. The checker excused a node with longer paths like a crashed one. Delay now excuses no refusal, and nothing at all up to 200 ms.
The tests are `longer_paths_excuse_no_refusal_but_slower_links_do` and `a_change_of_route_excuses_no_late_block`.
