# check-9: an outage served a version that was four minutes out of date

- **Found by:** `sitefs-testbed check` with 1,000 faults at 485aa52e, seed 3800676243675417283. It was the run's only violation.
- **Symptom:** An office's first read of a file failed in an outage. Its second read, in another outage four minutes later, returned the version of the first, although the office had been connected for over 30 s in between.
- **Cause:** The open recorded that version as served, and the failed read's fetch went on and cached it. Only a successful read counted as a use, so the office fetched none of the later versions.
- **Fix:** A failed read is a use, whatever its length.
- **Cost:** An office fetches the new versions of each file whose header it failed to read, for 3 days. A crawler still subscribes to nothing.
- **Remains:** An outage serves an old version of a small file of which only a header was read, as the brief allows.
- **Test:** `TestFailedReadStartsASubscription`.
