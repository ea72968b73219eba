# clients10-2: a file that a race brings back misses its directory's revocation

- **Found by:** a model tester of clients and access rights.
- **Showed as:** a user who was removed from a whole project read a file that had been deleted before that, and that a cut-off office had edited.
- **Cause:** whoever revokes cannot change a deleted file, and only new files got racing revocations.
- **Fix:** a file or directory that comes back loses what its directory has lost since its removal. The apply function does that from format version 5 on.
- **Cost:** a lookup of each earlier name for each stored save. A user who was removed only from the directory also loses such a file.
- **Test:** `access/revived_file_misses_directory_revocation.py`, which failed before.
- **The other order:** if the revoking office is the one that was cut off, its deletes never reach the feed, and nothing comes back. Giving a directory's revocation to every file with a racing save was rejected on paper: it would race the revoker's own change of each such file.
- **Second fix:** only that office knows what it had removed. When it retires a delete that has lost a race or met a rename, or a removal that has left its directory, it publishes the missed revocations as an ordinary change of metadata. A file that a rename takes out of a removed directory also gets those of the directories above.
- **Cost:** a lookup of the directory for each delete. The file keeps the right until that office has retired its delete.
- **Tests,** which failed before: `access/late_revocation_misses_file_that_outlived_delete.py` and `TestFileThatOutlivesADeleteGetsItsDirectoryRevocation`.
