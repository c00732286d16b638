# Bug 1011: a peer's name that resolved to loopback stopped the start

- **Found by** an independent test of the fixes of bugs 724 and 818, which had caused it.
- **Seen:** The node refused its validator file for listing an address twice.
- **Cause:** A loopback result is replaced with the machine's own address, and that came after the search for shared addresses.
- **Fix:** The search comes last, so such a name gets a placeholder.
- **Left:** The running node then takes the name for this machine, and looks it up no more until a restart.
- **Test:** `two_names_that_stand_for_this_machine_do_not_share_its_address`
