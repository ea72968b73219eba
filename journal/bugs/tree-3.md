# tree-3: a swap appeared before its members, and in two steps

- **Found by:** a model tester of the directory tree.
- **Cause:** A move waited for no file, and the first rename not for the second.
- **Fix:** A rename to a temporary or derived name waits up to 2 s for the operation that refills the name, and then for the new directory's files. The deletes inside wait for it (`replica/swap.go`).
- **Cost:** Such a rename, for example `tender` to `tender 2026`, appears up to 2 s later. The new directory shows under its temporary name during the upload.
- **Remains:** A save that deletes first, uses an unrelated backup name, or has over 4,096 unstored files still appears in steps.
- **Tests:** `TestSwapOfPackageAppearsWhole` in `test/scenarios/directory_races_test.go`, `directories/package_swap_precedes_members.py`, `directories/partition_leaves_package_without_name.py`.

## A backup with an unrelated name

- **Fix:** Any rename of a package within its directory waits as a swap's does.
- **Cost:** It appears up to 2 s later.
- **Remains:** A save that deletes first. `directories/package_save_that_deletes_first_appears_in_steps.py` is an expected failure.
- **Test:** `TestSwapOfPackageAppearsWhole`, which failed without the fix.

## Built and not kept

Deletes in a package wait 2 s, and its removal first moves it aside, as a swap does. The expected failure and the scenarios of swaps and directories passed. It rests on a timer and a name, and changes how every removal of a package races with other sites, which no tester had time to examine.
