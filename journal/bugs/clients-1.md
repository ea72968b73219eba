# clients-1, history-1: the uploader deadlocks

- **Found by** the model testers of clients and of history. After saves, tags and renames that raced another site, a connected gateway never stored some changes, also after a restart.
- **Cause:** A lost race makes changes wait for later ones. Two special cases ended some of the resulting cycles. They missed a conflict copy whose first change waited for its second, and a superseded tombstone that waited for a destination in an attempted put.
- **Fix:** `uploader/cycle.go`. Every cycle has a prerequisite that points to a later change, or that belongs to an attempted or superseded one. A name with such a change searches for a cycle every 2 s and ends it: by a conflict copy, by giving up the client's order, or by removing the prerequisite, preferably at a change that replaces no file. It searches the journal as it is, so journals that 3c69b17 left stuck drain too. A superseded tombstone without saves waits for nothing.
- **Test:** `upload_cycles.txt`, and `TestUploadsDrainAfterRacingRenames`, of whose first 200 seeds 9 hung before the fix and none after.
- **Cost:** If a prerequisite is removed, content can be in history only until its holder is stored. The gateway logs a warning.
- **Search for that case:** With a trace at the removal, `upload_cycles.txt` and 45 s of `TestUploadsDrainAfterRacingRenames` removed no prerequisite, so it has no test.
