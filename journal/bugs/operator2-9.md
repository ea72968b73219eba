# operator2-9, operator2-10: a directory got a conflict name that no command reported

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `conflicts recover` in a replaced directory named a path that had no file. `import` of a prefix with the name of a user's file reported no finding.
- **Cause:** The apply function chooses those names after the command has described its result.
- **Fix:** `recover` waits until the removed directory is back, and then names the path. `import` looks for the file first.
- **Tests:** `recover_names_wrong_path.py`, `import_omits_finding_for_renamed_directory.py`.
- **Limit:** If the recovered file takes longer than the command's timeout to be stored, the path is still the old one.
- **That limit was not reproduced.** In the case of `recover_names_wrong_path.py`, a proxy refused the entry puts, all puts for 25 s (also with df049876), or all puts until the command ended after its timeouts. It named the final path each time. A directory that another site replaces meanwhile was not tried.
