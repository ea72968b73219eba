# clients3-12: a lock after a flush hid a stale save

- **Found by:** A model tester of clients.
- **Symptom:** A handle rewrote a colleague's version unread, flushed, and updated a header under a lock. No copy was made.
- **Cause:** For a handle that locks, only the writes since its last flush counted, as for a database's user.
- **Fix:** That does not apply if the draft is the device's own and did not build on the colleague's writes.
- **Test:** `stale_saves/lock_after_flush_hides_stale_save.py`.
