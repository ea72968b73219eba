# stress-2: one client's saves slow down in an outage

- **Found by** a model tester. With backups of 4 files, the 800th unstored save cost 58 times the processor time of the 10th.
- **Cause:** Each plan collected the whole backlog into a group, to decide whether to wait for it.
- **Fix:** In an outage a name with late changes waits without that search, since no put can succeed.
- **Measured:** 17 ms for the 800th save instead of 215, against 11 ms for the 10th.
