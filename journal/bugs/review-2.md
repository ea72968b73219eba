# review-2: an emptied file regains a colleague's earlier write, after zeros (fixed for a close or a flush)

- **Found by:** a model's [review of changed tests](../strict-checks.md).
- **Cause:** An unflushed append merges with a closed truncation, whichever came first.
- **Fix:** A session that closes with no write since the truncation follows it. Its content becomes a cut-off save.
- **Limit:** A FLUSH, or a write at the old end, still puts the rows after zeros. A save that writes its header last may continue from there, and would lose them.
- **Tests:** `TestRules`, `TestEmptyingRemovesWritesOfReleasedLock`, `test/regression/run.py review-2`.
- **Later fix:** A FLUSH now follows the truncation too. If the save goes on, its whole content is [reported](../interleaved-saves.md). `TestRules` has both cases. A write at the old end still leaves zeros before the rows.
- **Tried and undone:** Following the truncation at a write at the old end too. The log then gets a file server's result, `00000A` in place of `0000AA`. But a growing save that writes its header last begins with the same requests:
  `A:write 4 6, B:resize 0, B:close, A:write 6 8, A:write 0 4, A:close` changed from the whole `AAAAAAAA` to `AAAA00AA`, with the whole save only reported. Today's result loses no byte, so it stays.
- **Expected failure:** `open_files/write_at_old_end_brings_back_emptied_rows.py` shows what remains.
- **Second attempt, undone:** Deciding at the close. If the session had not written offset 0 since the truncation, its earlier rows became zeros, and its whole content was reported. The script and `TestRules` passed, and the save above stayed whole.
  But a save that leaves the first bytes of its header as they are lost data: with `A:write 1 4` as the last write, the file changed from `oAAAAAAA` to `oAAA00AA`. The rule guesses which program is a logger.
