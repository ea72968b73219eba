# clients10-9: on Linux, the first read after an overwrite changes the file's write time (open)

- **Found by:** a tester (a model), with Linux 6.1. df049876 has it too.
- **Showed as:** for a few seconds after that read, its machine gave the time of the read as the write time. The gateway's time stayed right.
- **Cause:** a cached write marks the kernel's inode, and the next deferred close sets the times (`cifs_close`). A writer has no handle caching here, so that close is a later reader's.
- **Failed attempt:** Linux got no handle caching for data that it had written. The script passed, and `TestLinuxCachesFileAfterItsOwnRename` failed. Such a handle is not durable either. It was undone.
- **Test:** `linux_client/linux_first_read_changes_write_time.py`, an expected failure.
- **Also shows as:** vim stops with "The file has been changed since reading it" if its mount has once written the file and another office has saved it since.
- **Second failed attempt:** No write caching for a Linux open that must send its CLOSE, so that no cached write marks the inode. The script passed, and vim saved.
  But each `write()` became a request: 3,000 writes of 100 bytes took 6.6 to 7.0 s in QEMU, against 0.6 to 0.7 s. `TestReconnectMakesLinuxWriteItsCacheBack` failed. It was undone.
