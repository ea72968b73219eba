# history9-5: damage to the stored bytes of an open file discarded its later flushes

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** After one damaged byte in `cache/`, each flush of the open file was dropped as a damaged save.
- **Cause:** The open file still read those bytes from its blob, which is linked into the cache.
- **Fix:** A blob remembers the last stored version that has its bytes, and damaged ranges are read from that (`cache/stored_blob.go`).
- **Cost:** That version's extents stay in memory as long as the blob.
- **Tests:** `TestDamageToTheStoredBytesOfAnOpenFileLosesNoFlush`, and `damage/damaged_cache_discards_later_flushes.py`, which the tester saw fail.

## Across a restart

- **Fix:** The upload takes a damaged block of a recovered blob from the version that the save replaces, at the same file offsets, if the result has the block's checksum.
  Recording the stored version instead was not built: it would write every extent of a database at each stored flush.
- **Cost:** None without damage.
- **Remains:** Damaged bytes that have been overwritten, in a 16 KiB block that is still needed, keep its checksum from matching. The flush is then dropped with a report. A cut-off save gets zeros for the block.
- **Tests:** `TestDamageToStoredBytesLosesNoFlushAcrossARestart`, which failed without the fix, and `TestDamagedUnstoredOverwriteIsNotTakenFromTheStoredVersion`.
- **Expected failure:** `damage/restart_discards_flush_beside_overwritten_damage.py`.
