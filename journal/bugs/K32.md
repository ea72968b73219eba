# K32: intents whose reads hang delayed or starved the others

- **Found by:** the model that audited the feed, by calculation.
- **Symptom:** In a test, a stored put of a dead gateway stayed invisible behind 300 intents whose entries could not be read. Behind over 512 it did so without end, which the calculation had missed.
- **Cause:** Every retry held one of 64 permits for 10 s, and the 512 tasks went to the first due intents by name.
- **Fix:** Intents whose last attempt timed out outside an outage have their own permits and tasks. Due intents are taken in the order of their read times.
- **Tests:** `TestHangingEntryReadsDoNotDelayOtherIntents`, `TestIntentWhoseReadTimedOutIsNotStarved`.
- **Cost and limits:** Up to 128 requests in flight. Each 64 hanging intents still delay the others by 10 s once, until their first timeout, since a hanging read cannot be told sooner from a slow link.
  A lost put of a record over 1.8 MiB is repeated once the S3 client gives it up, with the limits of [K33](links2-3.md).
- **Expected failure for what remains:** `feed/hanging_intent_reads_delay_other_changes.py`. Behind 400 hanging reads, another change took over 30 s of virtual time.
