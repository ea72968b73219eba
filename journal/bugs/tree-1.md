# tree-1: an edit inside a package was stranded in a temporary directory

- **Found by:** a model tester of the directory tree.
- **Symptom:** A save that raced a swap brought the old directory back under its temporary name, unreported. A later save could delete it.
- **Cause:** Nothing related the old directory to its successor.
- **Fix:** A file that was open at the swap is saved to the successor's member. Otherwise the swapping gateway moves what has come back into the successor as conflict copies, and removes the directory again (`vfs/directory_change.go`). It copies a save that arrives in a directory that it keeps under a backup's name. A package's save carries a conflict copy along even if the device has read it.
- **Cost:** A deliberate edit in such a backup gets a copy for an hour, and a notice later.
- **Remains:** The repair needs the swapping gateway and its disk. A save that arrives in a kept backup just before that gateway crashes gets no copy.
- **Tests:** `TestEditOfMemberThatRacesPackageSaveEndsInThePackage` in `test/scenarios/directory_races_test.go`, `directories/package_swap_strands_edit.py`.

## An empty temporary directory

A model tester saw that a swap through a temporary directory left that behind after this repair. It is now removed again, at no measured cost.
`TestLastEditsThatRaceANestedSwapEndInThePackage` failed in all 40 seeds without the fix. It did not reproduce that tester's other lead, a last edit that stayed there.
