# resolve-1: a resolution takes an unrelated file for the original

- **Found by:** A model tester of the resolutions. 9e351ba has it too.
- **Symptom:** A conflict's original is renamed or deleted, and its name is reused. Keep copy replaces the unrelated file, and Keep original can leave neither content on the share. History keeps all three.
- **Cause:** `findOriginal` takes any live file at the name, because a racing create is another document too.
- **Tried:** 1ef121fd asked for `--original-id` if the file was another document and newer than the conflict. That also refused an ordinary resolution of racing creates (other-4), so the next commit undid it.
- **Fix:** A copy records the document that kept the name. A resolution follows that document, and refuses to choose against any other file.
- **Wrong guess:** That every path passes the winner to `stageConflictCopy`. For racing creates it passes nil, so that the winner's ACL does not restrict the copy. That is also why the first attempt saw no time of the conflict.
- **Cost:** A copy from before format version 4 has no record. If it comes from racing creates and the winner was stored after it, only Keep both works.
- **Tests:** `TestResolutionDoesNotTakeAnUnrelatedFileForTheOriginal`, and `resolution/keep_copy_overwrites_unrelated_file.py`, which failed before.
- **Regression of that fix:** A save that deletes its file, or renames it aside, and creates it again makes a new document. Of 23 ways to save, 7 then made Keep copy fail and 3 made it replace the backup.
  Pins, which follow documents too, moved to the backup in 5 of 25. Both now accept a file that has inherited the creation time (`merge.IsRecreated`), and none of those cases fails.
- **Wrong guess:** That the creation time is enough. An unrelated file that is renamed to the name inherits it too, so a renamed version does not count.
- **Left:** Those 10 ways still fail if the new file is renamed afterwards. An unrelated file that is created at the name within 15 s counts as the original, and so may one that inherited the time by a rename and was then edited.
- **Tests of the regression,** which both failed before: `TestResolutionReplacesAnOriginalThatASaveHasCreatedAgain` and `TestPinStaysWithAFileThatIsRenamedAsideAndCreatedAgain`.

## Another user's file at the name

- **Cause:** any file that was created at a name within 15 s inherited its creation time, as on NTFS.
- **Fix:** only a file of the user who removed the former one does.
- **Cost:** a difference from NTFS, in another user's creation time.
- **Test:** `administration/keep_copy_replaces_file_created_at_once.py`, which failed before.
- **What remains:** the same user's unrelated file within 15 s sends the requests of a save, and counts as one. The saves that are followed by a rename were not run again.
- **Expected failure for what remains:** `administration/keep_copy_replaces_own_file_created_at_once.py`. Keep copy replaced the same user's unrelated file, after a delete and after a rename.
- **Attempt, built and not kept:** no longer taking a recreated file for the original, in the resolution and in the replica. The script passed, and `TestResolutionReplacesAnOriginalThatASaveHasCreatedAgain` failed: that is the regression above. Changing the resolution alone fixed only the case of a rename.
