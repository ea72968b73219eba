# feed2-1: a restart abandoned the repair of a fork

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** With many displaced saves the gateway served after 10 s, and `drain` succeeded with nothing republished. A restart then dropped the displaced changes, and `verify --repair` put the files in `/recovered <id>`.
- **Cause:** The need to republish was only in memory, and the batches were read one at a time.
- **Fix:** The request is in the local state, which a pair shares, from before the index is replaced until the changes are applied. That also holds for a snapshot behind the floor. It counts as one pending change, so `drain` waits. The reads are parallel.
- **Test:** `restart_abandons_fork_repair.py`.
- **Cost and limits:** After `rebuild-index`, `drain` waits for one listing per 1,000 batches.
