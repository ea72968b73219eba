# conflicts-21: after an outage, a save of two large files leaves one missing

- **Found by** the model tester of conflicts.
- **Cause:** A group forms only of uploaded content, and nothing uploaded the content of its later members.
- **Fix:** A name whose gap needs a group uploads that content first.
  Files over 64 MiB were exempt, because hashing them again could make a gateway fence the group. Its first put embeds the others, so that cannot happen.
- **Test:** `TestBacklogOfLargeTwoFileSavesShowsNoGap`, `TestSaveOfAHugeFileAndItsSidecarShowsNoGap`.
- **Cost:** The earlier saves of those names appear only once the group's content is uploaded.
