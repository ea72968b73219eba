# conflicts-10, history-16, access-19, leads-7: racing mkdirs do not merge

- **Found by** four model testers. Two users' mkdirs with equal DACLs gave a conflict name. So did the directory that a cut-off gateway made for a share, which took its files out of the share.
- **Cause:** The apply function compared whole descriptors. Owners differ, and the directory of a share has none.
- **Fix:** Directories merge if their DACLs are equal, if the later has no descriptor, or if the earlier has none and the later only inherits. The earlier owner stays.
- **Test:** `TestMkdirsOfTwoOwnersMerge`, `TestMkdirMergesWithTheDirectoryOfAShareIfItOnlyInherits` and `directories.txt`.
- **Cost:** Needs format version 3.
