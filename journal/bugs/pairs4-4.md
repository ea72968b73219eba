# pairs4-4: a primary that restarted during a split stored a mixed file

- **Found by** a model tester, as a lead from the code, and reproduced by the model that fixed it.
- **Symptom:** A save in place began at a forced member and ended at the primary. The file had only the second part.
- **Cause:** Only the process that lost the standby knew that it had to suspect such a client ([pairs-2](pairs-2.md)).
- **Fix:** A term also suspects a silent peer if `pair-state` says that the member was alone before.
- **Test:** `restart_in_split_permits_mixed_file.py`.
- **Cost:** After such a restart every reconnecting client names an unknown session, so it can get the one write error of [pairs1-1](pairs1-1.md).
