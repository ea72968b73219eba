# stall2-4: a cut-off save goes on and mixes

- **Found by:** a model tester of the area `stall2`.
- **Symptom:** A save whose next write began at the new end of the file was taken for a log. A regression from [saves3-2](saves3-2.md).
- **Cause:** Only the offset decided.
- **Fix:** A handle that asked for a new or emptied file, or set its size, never resumes.
- **Tests:** `test/regression/run.py stall2-4`.
- **Costs and limits:** The writer of a log that was opened that way, and never flushed, fails once another computer empties it.
- **Later fix:** A save that queries the size and writes its header after a colleague's unfinished truncation is [reported whole](../interleaved-saves.md).
- **Expected failure:** `interrupted_saves/size_query_before_header_mixes_with_truncation.py` shows what remains.
