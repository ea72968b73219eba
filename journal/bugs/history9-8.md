# history9-8: a new file at a vacated name made a copy of the renamed file

- **Found by:** a model tester. df049876 has it too.
- **Showed as:** a colleague renamed `scan.pdf`, and a user who never had it created a new one. The renamed file got a conflict copy, or a notice after 30 s.
- **Cause:** Only a rename onto the name, and not a create, recorded that the replaced version is live under an ordinary name. The review of the save did not know that either.
- **Fix:** Both do. A device with a record of the name is judged as before. No cost was measured.
- **Test:** `renames/new_file_at_vacated_name_makes_copy.py`, and `reused_paths.txt`, which failed before.
