# Seed 50013230: a stream was dropped when its file became a conflict copy

- **Found by:** the simulation with `--pairs`, at 8fa3c61. It needs no pair.
- **Symptom:** A client had a named stream open on a file whose rename then lost its name to another office's new file. The close succeeded, and no file had the stream.
- **Cause:** The write was merged with the other file at the name. A stream belongs to its own file, so the merge discarded it.
- **Fix:** If the base of such a write is now an unchanged conflict copy, the write goes there (`saveStreamsToCopy`).
- **Test:** `stream_conflicts.txt`.
- **Last fix:** A write of a stream that no live file takes [becomes a conflict copy](../orphaned-streams.md). Tests: `stream_conflicts.txt`, `streams/open_stream_misses_renamed_conflict_copy.py`.
