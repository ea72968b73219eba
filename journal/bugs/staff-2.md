# staff-2: a restore locked out the colleagues who were added since

- **Found by:** A model that tested the page for staff.
- **Symptom:** They lost the file in every office, and the page said only "Restored".
- **Cause:** The page used the administrator's intersection of the old and present ACLs, and nothing named the loss.
- **Fix:** On the page the file keeps its present descriptor, and a deleted one gets its directory's later grants. The commands name who loses access.
- **Second cause:** `TestEffectiveAccessMatchesModel` found that a deleted file which had begun as a conflict copy rejoined that lineage, and so got its earlier ACL. A restored file now has only the lineage of the live file that it replaces.
- **Remains:** A directory that a restore makes again has its last ACL, without later grants.
- **Test:** `test/regression/portal/restore_locks_out_colleague.py`, and `TestEffectiveAccessMatchesModel`.
- **Second fix:** On the page, a directory that is made again, and what is restored in it, gets the later grants of its nearest live ancestor, unless inheritance is disabled on the way. The command names those who lack them.
  Cost: none measured. `portal/restored_directory_lacks_later_grant.py` failed without the fix.
