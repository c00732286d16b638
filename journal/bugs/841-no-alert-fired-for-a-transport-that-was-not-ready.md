# Bug 841: no alert fired for a transport that was not ready

- **Found by** an independent test of the operator's tools.
- **Seen:** With a transport's metrics under `promtool`.
- **Cause:** The rule needed `kestrel_current == 0`, and a transport exports NaN.
- **Fix:** It fires unless the node is current.
- **Test:** `deploy/alerts.test.yml`
