# conflicts-8, history-10: a pending rmdir splits a directory between sites

- **Found by** the model testers of conflicts and of history. A user deleted a directory with a large unstored file and made it again. No save there crossed until that file had uploaded.
- **Cause:** The removal waits for the history of its files. The mkdir waited for the removal, which also hid other sites' stored saves.
- **Fix:** `replica/removal.go`. A mkdir turns an unpublished removal at its name into a change of metadata. A waiting removal is retired once another site has stored something in its directory.
- **Test:** `TestRemovalBehindALongUploadDelaysNoSave`.
- **Cost:** The directory then keeps its ID. A file, or a renamed directory, that takes the name still waits for the removal.
