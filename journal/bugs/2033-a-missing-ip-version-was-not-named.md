# Bug 2033: nothing said that a node lacked its peers' IP version

- **Found by** giving four of twelve validators only IPv6, and listing the hosts that have both versions with IPv4. The two groups got next to none of each other's blocks, and the doctor only said that some peers do not answer.
- **Cause:** A send without a route was one more send error.
- **Fix:** If members are listed with the other version than the node, it asks the system for a route to four of them every 3 s, and checks that its socket serves that version. The log, the status and the doctor give the cause and the fix. No route in the node's own version means that its network is down, which this does not report.
- **Tests:** `members_of_an_ip_version_that_the_machine_or_its_socket_lacks_are_named`, and `field/missing_ip_version_is_not_named.py`.
- **What remains:** The groups are still cut off, since a validator has one address. A route that exists and leads nowhere is not noticed. The warning also comes where other relays make up for the missing paths.
