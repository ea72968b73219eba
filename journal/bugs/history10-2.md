# history10-2: a colleague's write of a named stream was not retained

- **Found by:** a model tester of recorded histories. df049876 has it too.
- **Showed as:** `versions` listed it as not retained once the author of the data had replaced the file, so `gc` would delete it after 30 days.
- **Cause:** A handoff compared only the authors of the data, which a write of streams carries over.
- **Fix:** Retention also counts a version whose user is not its author, unless it is a rename, if another user's change follows (`namespace.IsRetainedHandoff`). That covers stored versions too.
- **Cost:** Such versions, among them restores by another user, are kept for 400 days. The `gc` of df049876 does not keep them.
- **Tests:** `TestColleaguesStreamWriteIsRetained` and `streams/replaced_stream_write_is_not_retained.py`, which failed without the fix.
