# report-78: migrate deletes the copies of an unmounted directory

- **Found by:** a tester (a model).
- **Showed as:** an empty mount point deleted 100 copies, with exit code 0.
- **Cause:** absence from a listing was taken for a deletion.
- **Fix:** a copy is deleted only after an open by name finds nothing, and not if its directory is empty, another one, unchanged or short of over 1,000 entries, or if it was a link to a directory. The doubt is recorded, so it lasts until `--confirm-deletions`. Cost: such real deletions need that flag. A name that becomes hidden between two runs in which its directory also changes is still taken for deleted.
- **Test:** `migration/doubtful_deletions_are_withheld.py`.
- **Second fix:** No reply tells a vetoed name from a deleted one, so a run on the Samba server checks its disk. On another host, every deletion from Samba needs `--confirm-deletions`, which is the cost.
  `migration/hidden_file_of_changed_directory_is_deleted.py` fails at df049876.
