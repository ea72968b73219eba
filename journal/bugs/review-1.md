# review-1: a displaced handle reads its own content after a colleague's closed save (fixed)

- **Found by:** a model's [review of changed tests](../strict-checks.md).
- **Cause:** The colleague's blind save does not merge with the handle's flushed writes, so its session stays as it is. A new open reads the colleague's save, and both saves are files.
- **Tried:** Restarting such a session from the head at its next read. But the flush may be the middle of a save that reads before it goes on, as for a checksum in its header. The rest of that save then lands on the colleague's.
  Two such programs were added to the suite `saves` of the model: `open, write 0 2, flush, read 2 3, write 2 4, close` and `overwrite, write 1 4, flush, read, write 0 1, close`.

| Of 104,497 cases | Lost save | Mix |
|---|---|---|
| No restart, which was kept | 525 | 518 |
| Restart at a read of the whole file | 1,336 | 1,329 |
| Restart at any read | 2,191 | 2,184 |

The first row is a gap of its own, and the two programs are not in the committed suite. Only its first case was examined: the colleague's save begins after offset 0, merges as the update of a slot,
and is then read and patched, as on a file server. These cases were not run on the real `vfs`.

- **Not tried:** Applying the later writes to both contents, and keeping the session's own as a copy.
- **Test:** `test/regression/run.py review-1`.
- **Later fix:** A clean, displaced session merges the closed save, and its own content is [kept and reported](../interleaved-saves.md) if it goes on writing. A session that has yet to write offset 0 of an emptied file still reads its own content.
- **Expected failure:** `open_files/flushed_save_that_reads_closed_save_mixes.py` shows what remains.
