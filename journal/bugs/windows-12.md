# windows-12: an answered truncation after a colleague's append is ignored

- **Found by:** a tester (a model).
- **Showed as:** the handle and the closed file kept the longer size.
- **Cause:** the size exceeded the session's own, so it counted as an extension, and a merge takes the longer end.
- **Fix:** after a query of the size, the session first merges the appends. Otherwise the change is a truncation that does not merge, and both contents are kept.
- **Cost:** removed rows that the device has not read are reported. An append that rewrites its last page, as from Linux, becomes a conflict copy.
- **Test:** `open_files/truncation_after_colleagues_append_is_ignored.py`, and two cases of `TestRules`.
