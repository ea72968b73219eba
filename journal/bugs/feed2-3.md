# feed2-3: the repair of a fork stranded a directory that both sides had made

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** Its files appeared in `/recovered <id>`, without the ACL of its parent.
- **Cause:** The republished make merged with the other side's directory, so the ID that the following records name never existed.
- **Fix:** A republished make has `never_merge`, because the keys of its files contain its ID. The site that made it then moves its children into the directory that has the name, if their DACLs are equal, and removes it (`site/republished_directories.go`).
- **Test:** `fork_repair_strands_same_named_directory.py`.
- **Cost and limits:** With different DACLs it keeps its conflict name, as after any race. So does a directory with named streams, and the rest of one from the first file name that both sides used. Nothing is lost then.
