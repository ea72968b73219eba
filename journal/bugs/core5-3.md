# core5-3: a stale save in flushed parts, through a write handle that has not read, gets no copy or report

- **Found by:** A model tester of the core.
- **Symptom:** An editor holds a write handle while a colleague in the same office saves. It rewrites the whole file in flushed parts, slowly or under a byte-range lock. The edit of the colleague is only in history.
- **Cause:** `buildsOnSharedWrites` in `vfs/load.go` takes the first part for a shared update if `reads.dataID` is 0. So no patch starts, and the later parts build on own data. fe8f929 covers only handles that have read.
- **Fix:** A partial write builds on the shared version only if the handle has read from it. Otherwise its parts are judged together, like those of a new handle.
- **Test:** `stale_saves/flushed_stale_save_through_idle_handle_gets_no_copy.py`.
- **Cost:** A handle that overwrites half of a colleague's version bit by bit, and never reads, makes a copy.
