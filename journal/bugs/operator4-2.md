# operator4-2: a later `rebuild-index` repeated the directory merge of a repaired fork

- **Found by:** a model tester of the operator's tools. It is a regression from the fix of [feed2-3](feed2-3.md).
- **Symptom:** The files that had stayed in a conflict directory moved into a new directory of the original name.
- **Cause:** Each rebuild finds the same replaced batches, and nothing recorded that their directories had been merged.
- **Fix:** The local state records each merge that has been tried to its end.
- **Test:** `rebuild_repeats_directory_merge.py`.
- **Limit:** A gateway that loses its disk and then rebuilds its index, before `gc` trims those batches, tries once more. It replaces no file, and moves none between different DACLs.
