# seeds-35001321: a closed save is lost after a colleague's computer has read it unfinished

- **Found by:** `simulate --smb --seed 35001321`, on an unreleased tree.
- **Showed as:** a device loaded a file through a writable handle, read a colleague's unflushed rewrite through it, and saved an edit of the first version. The colleague's close succeeded, and its content was in no version. These requests reproduce at df049876.
- **Cause:** every byte had been read before it was overwritten, which counts as a turn at a shared file. The read was another program's.
- **Fix:** if a device that had read an earlier content replaces unflushed writes to over half of the file, and they do not both lock, their author's close keeps and reports its content.
- **Cost:** at most one report for each session. Needless notices in all interleavings of the model rose from 261 to 291, with the other changes since df049876.
- **Test:** `TestUnflushedSaveThatColleagueOverwritesAfterTwoLoadsIsKept`, and a case of `TestRules`.
- **Second fix:** the same holds if the reading device has unflushed writes of its own, and had read through that handle. Counting a load through another handle too failed the case `whole rewrites in turn are not reported`. Needless notices in the 3,780 cases of `turns` rose from 696 to 740. Another case of `TestRules` has a mutation.
- **A double report, tried and undone (79b33176):** Beside an append, both closes report the same content. A session then omitted what a colleague's close had kept, but that lost the content if the first report was dismissed meanwhile ([late5-1](late5-1.md)).
  `open_files/unflushed_save_beside_append_is_not_reported_once.py` is the expected failure.
- **Third fix:** A load through another handle now counts while the device's own unflushed writes cover at most half of the file. Needless notices in `turns` rose from 740 to 744. A case of `TestRules` failed without it.
- **Remains:** A device that had itself rewritten the file, unflushed, sends the requests of `whole rewrites in turn are not reported`.
- **Expected failure for what is open:** `open_files/unflushed_save_between_two_rewrites_is_not_reported.py`.
- **Tried and undone:** Counting the device's own unflushed rewrite as an earlier content. That script's test passed, and `whole rewrites in turn are not reported` failed.
