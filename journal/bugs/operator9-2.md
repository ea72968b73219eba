# operator9-2: migrate exposed a link's target that was saved twice during the run

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** Every user read the copy, and the exit code was 0.
- **Cause:** The second save reused the first inode, which the search for targets had not seen.
- **Fix:** That of [journal-26](journal-26.md): on the server, a link whose target the search lacks is checked against the directories on the disk. On another host it can still be copied, in a run that exits with 3.
- **Test:** `migration/link_exposes_target_saved_twice.py`, which the tester saw fail. It shows the bug only on a file system that reuses inodes.
- **Expected failure for what is open:** `migration/remote_run_exposes_target_saved_twice.py`.
