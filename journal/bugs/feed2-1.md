# feed2-1: a restart abandons the repair of a fork (open)

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** With many displaced saves the gateway serves after 10 s, and `drain` succeeds with nothing republished. A restart then drops the displaced changes, and `verify --repair` puts the files in `/recovered <id>`.
- **Cause:** `feed/displaced.go` reads one object at a time, `site/rebuild.go` clears its marker after the timeout, and the rest of the state is only in memory.
- **Fix:** None tried, for lack of time. It needs a durable marker that `drain` counts, and parallel reads.
- **Test:** `restart_abandons_fork_repair.py`, expected to fail.
