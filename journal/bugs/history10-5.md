# history10-5: a racing stream write was lost once both editors had saved again

- **Found by:** a model tester of recorded histories. df049876 has it too.
- **Showed as:** The stream was kept in a conflict copy. After its author's next save lost a race too, no file had it, and there was no report.
- **Cause:** That save had the colleague's merged stream, and superseded the copy, because a differing stream of the same user counted as an earlier one.
- **Fix:** A copy is superseded only by a version that has each of its user streams unchanged.
- **Cost:** An editor whose every conflicting save rewrites a named stream gets a copy for each.
- **Tests:** `TestCopyWithAnotherStreamOfTheSameUserIsNotSuperseded` and `streams/next_save_discards_stream_of_own_copy.py`, which failed without the fix.
