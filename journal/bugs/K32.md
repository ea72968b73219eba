# K32: intents whose reads hang delayed or starved the others

- **Found by:** the model that audited the feed, by calculation.
- **Symptom:** In a test, a stored put of a dead gateway stayed invisible behind 300 intents whose entries could not be read. Behind over 512 it did so without end, which the calculation had missed.
- **Cause:** Every retry held one of 64 permits for 10 s, and the 512 tasks went to the first due intents by name.
- **Fix:** Intents whose last attempt timed out outside an outage have their own permits and tasks. Due intents are taken in the order of their read times.
- **Tests:** `TestHangingEntryReadsDoNotDelayOtherIntents`, `TestIntentWhoseReadTimedOutIsNotStarved`.
- **Cost and limits:** Up to 128 requests in flight.
  A lost put of a record over 1.8 MiB is repeated once the S3 client gives it up, with the limits of [K33](links2-3.md).
- **Failed attempt:** A read gave up its permit after 2 s while other requests were answered. `TestIntentThatClosesWhileItsTaskWaitsIsNotRead` forbids the additional reads.
- **Second fix:** Up to 16 intents that become due while all permits are taken have their own, at the cost of 16 more requests in flight. `TestFirstHangingEntryReadsDoNotDelayOtherIntents` failed before.
- **Remains:** An intent that becomes due together with the hanging ones, or among more than 16 later ones, still waits 10 s for each 64.
- **Expected failure:** `feed/second_burst_of_hanging_reads_delays_change.py` shows the burst of more than 16 later intents.
