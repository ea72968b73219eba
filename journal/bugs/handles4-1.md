# handles4-1, handles4-3, handles4-4: a read that continued a superseded version

- **Found by:** a tester (a model), in the unreleased first build of [that rule](../superseded-reads.md).
- **Showed as:** a Mac read an old record under a lock and overwrote a colleague's update, with no notice (1). On a `nolease` mount, programs that started after a save got EIO or old bytes (3). A reader under a new lock missed locked updates (4).
- **Cause and fix:** that page has them. The cost is that simulation-1 is open again, and that a `nolease` reader that seeks gets the save and no error.
- **Remains of handles4-3:** a new program whose first read starts exactly where an idle one has stopped gets the earlier version, as at df049876. Both send the same READ.
- **Tests:** `macos_client/mac_locked_update_reads_old_record.py`, `open_files/locking_reader_misses_locked_update.py` and `linux_client/nolease_new_open_reads_replaced_version.py`, which the tester saw failing.
  The two checks of what remains have moved to `linux_client/nolease_new_open_continues_idle_read.py`, an expected failure.
