# operator7-12: a save was stored on corrupt packs

Found by a model tester.

- **Symptom:** A save that wrote every byte was drained, and other offices could not read it.
- **Cause:** Chunks of the file's last version were reused unread, and the journal's copy was dropped.
- **Fix:** The reused chunks whose bytes the save has are checked before its entry is put: by a relay, or else by a download. After a failure they are uploaded again. Every rewrite of a large file therefore waits for a read of its unchanged chunks, which crosses the office's link if there is no relay.
- **Test:** `damage/large_save_is_stored_on_corrupt_chunks.py`, `TestRewrittenChunksAreNotTakenFromDamagedPacks`.
