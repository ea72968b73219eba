# assumptions-13: the backlog was sent again and again while S3 throttled puts

- **Found by:** a model tester of the assumptions about S3.
- **Cause:** After a failure, a large put waited only for a read to be answered.
- **Fix:** After three failures in a row, large puts also start at intervals that double up to 4 s, until one is answered. A small put as the probe was rejected: none is harmless on every store.
- **Test:** `throttled_puts_resend_backlog.py`.
- **Cost:** Large uploads resume up to 4 s after the throttling ends.
