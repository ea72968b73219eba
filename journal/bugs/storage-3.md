# storage-3, storage-14, storage-4: the previous version was served without an outage

- **Found by:** A model tester of storage.
- **Symptom:** With a small cache, a low disk or a missing pack, opens got the previous version without a time limit.
- **Cause:** A fetch that succeeded but left the head uncached, and any failed fetch, counted as an outage.
- **Fix:** `waitForHead` chooses the previous version only if the store is unreachable or the head is in its grace interval. Otherwise the head is read, and that read fails if it must.
- **Test:** "a version that the cache cannot keep is served", "content that a reachable store refuses is an error" in `test/scenarios/testdata/fallback.txt`.
- **Cost and limits:** An open of content that alone gets 403 or 503 waits up to 24 s before its read fails. If only its requests go unanswered, the read fails after about 30 s, with or without a relay, which `unanswered_pack_reads_hang.py` checks. A model tester once saw 145 s; that was not reproduced.
