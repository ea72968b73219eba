# history10-1: a save or delete silently removed a colleague's unread named stream

- **Found by:** a model tester of recorded histories. df049876 has it too.
- **Showed as:** After an overwrite, a save by temporary file or a delete, the stream was in no file and had no notice. The same requests keep it if they race.
- **Cause:** Only the streams that a save wrote were judged, not those that left with the replaced version.
- **Fix:** If the replaced version is another user's write of streams, a save that drops one that its device has not read gets a listed notice, which names that user (`vfs/dropped_stream.go`).
  So does a delete, if the device had an earlier version of the file or the stream.
- **Why no copy:** An overwrite removes streams on any server, also for a user who opened the file long after a colleague tagged it.
- **Cost:** That user causes one notice. The version is retained for 400 days. It is not marked as possibly overwritten, which "another office's tag is no new version" in `evidence.txt` forbids.
- **Limit:** A stream has no author. So there is no notice if a save of the data or a rename has followed its write, as when a save keeps a backup, or if the same user wrote it on another device.
- **Tests:** `TestSaveOrDeleteThatDropsAnUnreadStreamIsReported` and `streams/save_discards_unread_stream.py`, which failed without the fix, and `TestChangeThatKeepsAStreamOrHadNoEarlierVersionIsNotReported`.

## Built and not kept

A notice for any dropped stream of which the device had other bytes. The remaining case passed, but a sole user got a false notice for her own stream after a save through a temporary file, because of [history10-8](history10-8.md). Expected failure: `streams/save_after_rename_discards_unread_stream.py`.

## The desktop matrix

Its cells `colleague-only-tags` demanded no entry, and did not look at the tag, which most of the applications remove. They now demand one notice if the tag is in no file, and none otherwise.
