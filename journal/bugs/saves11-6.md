# saves11-6: a stale editor's next patch discarded a stream of its conflict copy

- **Found by:** a model tester of the fixes to stale saves.
- **Showed as:** a colleague's comment on that copy was gone, with no report.
- **Cause:** A write to a named stream leaves a copy marked as unchanged, so the next save of its line superseded it.
- **Fix:** A copy is not superseded by a version that lacks one of its user streams, or another user's write to it. Cost: a further copy if the editor itself removes a stream.
- **Test:** A case of `stale_patches.txt`, which failed before, and `stale_saves/next_patch_discards_stream_of_copy.py`.
