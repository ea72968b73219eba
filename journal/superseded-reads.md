# A sequential read across a whole save

Four bugs had one cause: a reader that cannot stay pinned got the rest of its file from a save that had rewritten what it had read.
Linux and macOS send the reads of later opens through the same handle, and a reader that locks must see a database's updates.

- **Fix:** `vfs/read_pass.go`. If a save empties the file, or writes all that such a handle has read and the next byte, a READ that continues the last one gets the earlier version.
  Any other READ gets the save. After an emptying, a shared handle fails a READ that neither continues nor starts at offset 0.
  An update of at most half the file is seen once it has ended, and so is a locking writer's after the reader's next lock.
- **Cost:** While a handle with a session has such an unfinished read, its reclaim is refused. On a `nolease` mount or a Mac, a new open that begins with a seek fails while another program is partway through the overwritten version. No time was measured.
- **Remains:** A reader that seeks, sends its reads out of order, or had read the whole file, still sees a save in place, as on any file server. So does any reader if the save writes the header last, or if the gateway restarts between the save and the reader's next lock.
  `open_files/locking_reader_that_seeks_mixes_save_in_place.py` is the expected failure.
- **Tests:** `TestSequentialReadHasOneVersion`, whose seeds fail without the call in `beginChange`, and three more in `smb/files/read_pass_test.go`.
- **A bug of the first build:** A handle with a lease went on reading the earlier version after its client cache had read the save, which would mix them in that cache. It fails again:
  `TestSupersededReadFailsOnceItsLeasedCacheHasNewerVersion` failed before that.
