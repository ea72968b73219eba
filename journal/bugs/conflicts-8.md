# conflicts-8, history-10, pairs1-6, links1-1: a pending rmdir splits a directory between sites

- **Found by** the model testers of conflicts and of history. A user deleted a directory with a large unstored file and made it again. No save there crossed until that file had uploaded.
- **Cause:** The removal waits for the history of its files. The mkdir waited for the removal, which also hid other sites' stored saves.
- **Fix:** `replica/removal.go`. After 3 s a mkdir is published ahead of the removal. It finds the name free, or merges with the old directory, whose removal is then retired. A waiting removal is retired once another site has stored something in its directory.
  After 3 s the removal also stops waiting for large files that no other site has seen (`ReleaseRemoval`). Each is then stored as one tombstone with its history, which does not bring the directory back.
- **Test:** `TestRemovalBehindALongUploadDelaysNoSave`, `TestRemovalOvertakesTheHistoryOfAnUnseenFile`, `directories/respelled_directory_waits_for_upload.py`.
- **Limit:** If the large file replaced a stored one, has had a put attempted, or has over 32 unstored saves, the removal waits as before. So does a different directory or a file that takes the name. No fix was tried for these; `directories/respelled_directory_waits_for_replaced_file.py` is an expected failure.
- **Failed attempt (pairs1-6):** The mkdir cancelled the removal at once. A model tester showed that the new directory then followed a remote rename or removal of the old one.
- **links1-1:** Another model tester showed that merging by DACL alone gave the new directory the old owner and spelling.

## Another spelling

- **Fix:** That mkdir merges with the old directory too, which is then renamed.
- **Cost:** Other offices show the old spelling for one more round trip, and a racing rename is reported as void.
- **Remains:** A directory with other rights or attributes still waits. `directories/directory_with_other_rights_waits_for_replaced_file.py` is an expected failure.
- **Test:** `TestRespelledDirectoryDoesNotWaitForTheHistoryOfAReplacedFile`, which failed without the fix.

## Other rights

- **Failed attempt:** The delete of a stored file went ahead of its large unstored saves, which reached the history afterwards. That helped only before the save had an attempt, so the expected failure stayed. It also caused [tree4-6](tree4-6.md), and was undone.
