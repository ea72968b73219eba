# K13, other-6: a file is missing at other offices in the middle of a save

- **Found by** the history checker under load, and by a model tester in the 1,000-fault check.
- **Cause:** The delete or rename that makes way for a temporary file was held by time alone: 12 s, 2 s after a restart, and not at all once the same client saved another file.
  A new form of an old change could also set the directory's last use of a temporary name back.
- **Fix:** The journaled tombstone names the temporary file that its client has written in the last 12 s (`replica/save_gap.go`). It is held while that file exists, for up to 27 s, or 12 s if a later change waits for it.
- **Test:** `save_gaps.txt`, `open_files/file_vanishes_during_slow_save.py`. The one run of other-6 was not kept, so its cause is inferred.
- **Cost:** A client that leaves a new temporary file behind and deletes another file beside it delays that delete by 27 s, or its next saves in the directory by 12 s.
- **Limit:** A save that stalls for longer still shows its gap. A hold of 60 s was tried, and a model tester showed that it kept an unrelated delete from appearing within 30 s (links3-3).
  The gateway cannot tell the two apart until the rename. `open_files/file_vanishes_during_stalled_save.py` is an expected failure.
- **Second attempt, undone:** Holding the delete while the temporary file exists, for up to 5 minutes. The script passed, and `renames/delete_waits_for_unrelated_file.py` failed.
  Until the rename both scripts send the same requests: write and close a file with a temporary name, and delete another. One forbids the delete to appear for 40 s, and the other demands it within 30 s, so no hold satisfies both.
  Holding it only while the temporary file is open would not change the script, which has closed that file.
