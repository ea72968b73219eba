# K22: a standby that had been off took over without the primary's last saves

- **Found by** the design of [pairs](../pairs.md#who-serves).
- **Cause:** It trusted a record that still named it. In an outage the primary goes on alone without changing the record.
- **Fix:** A former standby takes over by itself only if it has run since it last heard the primary, with no pause of 5 s (`mayBeBehindPeer`). That also covers an old image of its disk, and a recorded primary that handed over in an outage. A member that hears that its peer has served alone marks its copy as stale.
- **Test:** `TestDecideAction` and `restarted_standby_serves_old_version.py`. The case "the same, and the record stays" of that test described the bug for a restart, and now describes a short pause.
- **A second way, found by** a soak of the tests: the put of a claim can wait out the outage in the network, and the standby then found itself recorded and served. It now ignores its claim once it is uncertain (`TestClaimThatOutlastsAnOutagePermitsNoTakeover`). That test also showed that a recovery restarted without a pause while the primary was still opening its site; it now retries the merge.
- **Cost:** If both members lose power and only the standby returns, it uploads its saves but needs `pair takeover --force`.
- **Limit:** A running standby that reaches the store cannot tell a dead primary from one that is cut off and serves under P5. That is a split.
