# history10-4: deleting a file that was read makes a copy after its directory took another's name

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** Ben read `old/plan.dwg` and `new/plan.dwg`, removed `old`, renamed `new` to `old` and deleted its file. A conflict copy appeared, so the directory's removal failed with `DIRECTORY_NOT_EMPTY`. It needs files that came from another office in the last 30 s.
- **Cause:** Not traced. The delete is judged as one of unread content, probably by the load record of the earlier file at that path.
- **Expected failure:** `directories/delete_after_directory_takes_name_makes_copy.py`.
