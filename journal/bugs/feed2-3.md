# feed2-3: the repair of a fork stranded a directory that both sides had made (partly fixed)

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** Its files appeared in `/recovered <id>`, without the ACL of its parent.
- **Cause:** The republished make merged with the other side's directory, so the ID that the following records name never existed.
- **Fix:** A republished make has `never_merge`.
- **Test:** `fork_repair_strands_same_named_directory.py`. Its check of the ACL passes. It is still expected to fail, because it requires one merged directory.
- **Cost and limits:** The directory gets a conflict name. One that had already merged on the replaced side returns as an empty directory with such a name.
