# history9-5: damage to the stored bytes of an open file discarded its later flushes

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** After one damaged byte in `cache/`, each flush of the open file was dropped as a damaged save.
- **Cause:** The open file still read those bytes from its blob, which is linked into the cache.
- **Fix:** A blob remembers the last stored version that has its bytes, and damaged ranges are read from that (`cache/stored_blob.go`).
- **Cost:** That version's extents stay in memory as long as the blob.
- **Remains:** A restart forgets that version, so a flush that is unstored then is dropped with a report.
- **Tests:** `TestDamageToTheStoredBytesOfAnOpenFileLosesNoFlush`, and `damage/damaged_cache_discards_later_flushes.py`, which the tester saw fail.
- **Expected failure:** `damage/restart_discards_flush_on_damaged_cache.py` shows what remains.
