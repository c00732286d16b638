# 1300. A failback left the validator deaf

**Seen** on real processes, by an independent test of the core. The first host took over again at the listed address. The fenced host reached the peers, but neither the signer nor the first host.
The peers went on sending to the fenced host, so the validator got none of 40 votes.

**Cause.** A host at the listed address announced nothing unless it had heard a twin. So no peer learned of the later term.

**Fix.** The holder of any term goes on sending notices (M1). A few rounds would not do, since the fenced host may return at any time.
A member that is found at its listed address is no longer pinned there, so that it follows its next epoch at once.

**Test.** `the_holder_of_a_term_keeps_the_traffic_at_the_listed_address_though_it_never_hears_its_rival`, and `just bugs -k 1300`.

**Cost.** A mover's traffic for as long as the term lasts: three or four short datagrams for each member and round. A round takes 1 s among 2,000, and 150 ms among up to 300.
