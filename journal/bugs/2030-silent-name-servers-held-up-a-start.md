# Bug 2030: silent name servers held up every start and reload

- **Found by** listing six validators by names whose server does not answer. A start took 60 s, and a name that failed at once was tried again only after 63 s.
- **Cause:** Names were looked up one after another, and the C library waits 10 s for each.
- **Fix:** Up to 64 lookups run at once. Reading the file waits 3 s for all of them, and the rest get placeholders, as failed names do. The running node asks in rounds of 3 s, and a round neither waits for a name that is still open nor asks for it again.
- **Rejected:** Taking each answer as it comes. What a loopback answer stands for depends on the other answers, so a round's answers are taken together.
- **Tests:** `names_that_are_slow_to_resolve_hold_up_no_other_and_are_left_to_the_running_node`, `only_so_many_names_are_looked_up_at_once_and_none_twice`, and `field/silent_name_servers_hold_up_a_start.py`.
- **Cost:** Where every lookup takes over 3 s, as behind a dead first name server, the node starts without its peers and finds them afterwards, and the doctor fails for the name. Each 64 silent names still delay those behind them by 10 s.
