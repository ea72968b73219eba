# storage-3, storage-14, storage-4: the previous version was served without an outage

- **Found by:** A model tester of storage.
- **Symptom:** With a small cache, a low disk or a missing pack, opens got the previous version without a time limit.
- **Cause:** A fetch that succeeded but left the head uncached, and any failed fetch, counted as an outage.
- **Fix:** `waitForHead` chooses the previous version only if the store is unreachable or the head is in its grace interval. Otherwise the head is read, and that read fails if it must.
- **Test:** "a version that the cache cannot keep is served", "content that a reachable store refuses is an error" in `test/scenarios/testdata/fallback.txt`.
- **Cost and limits:** An open of content that alone gets 403 or 503 waits up to 24 s before its read fails. If only its requests go unanswered, the read fails within about 45 s, with or without a relay, which `unanswered_pack_reads_hang.py` checks.
- **Second fix of storage-4:** That limit had been luck. A reader gave up only at a second in which the whole store was silent, and otherwise waited for three attempts of 50 s, which explains the 145 s that a model tester once saw.
  The script took 37 s at df049876 (four runs), and 52 to 89 s (six runs) once a gateway also polled the firm's settings; that the polls are what closed the gaps is inferred, not shown. The first guess, the new trials of other relays, was wrong: the script has no relay.
  A reader now gives up after 20 s in which its fetch has received no byte and no other fetch has ended. The script then took 44 s in five runs of five. A plain timeout would have failed reads that advance on a slow link.
  While other fetches keep ending, one that hangs still holds its reader for 150 s. Test: `TestReadFailsInTimeIfOnlyItsRequestIsUnanswered`, which took 150 s of virtual time before.
- **Expected failure for what remains:** `outages/unanswered_pack_read_fails_late.py`. The read failed after 44 s of virtual time, and the test expects 30 s. It met that in 1 of 12 runs, which was not traced, so it runs 8 times.
- **Third fix:** The fetch keeps its idle time, so the read continues the wait of its open, and fails after 4 s of its own. A pushed pack now counts as progress.
  That test, which failed before, is now an ordinary one: `TestUnansweredPackReadFailsWithin30Seconds`. The cost is that a response which starts between 28 and 44 s after the open no longer serves that read.
