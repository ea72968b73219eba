# history10-9: replacing one of two swapped files with the other makes a copy

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** A user read two files, swapped their names, renamed one to a third name and then onto the other. The file that she had replaced came back as a conflict copy.
- **Cause:** Not traced. Without the third name there is no copy.
- **Expected failure:** `renames/rename_back_after_swap_makes_copy.py`.
