# history5-5: a reader that locks each part mixes an unlocked overwrite

- **Found by:** a tester (a model).
- **Showed as:** half of each version through one handle.
- **Cause:** each lock moved the handle to any successor made in its office, and into any unflushed writes.
- **Fix:** a pinned handle goes on only to equal bytes, appends, and the changes of devices that lock (`vfs/locking_reader.go`). That holds before its first read too, since its client may have read from its cache. The same rule ends the rest of [simulation-1](simulation-1.md) for closed saves.
- **Cost:** after one write without a lock, such a reader sees no later update until it opens the file again. A Mac's editor beside a previewer starts from the previewer's version after a save in its own office too. A reader that has seen a locking device's unflushed writes gets `FILE_INVALID` once a device without a lock writes.
- **Test:** `open_files/reader_that_locks_each_part_mixes_overwrite.py` and `TestReaderThatFollowsLocksAndReconnectsKeepsOneVersion`. Three tests of `smb/files` and one scenario demanded the move to an unlocked save, and now forbid it.
- **Later:** [saves9-4](saves9-4.md) and [saves9-3](saves9-3.md) exclude writers that read first and update in place.
