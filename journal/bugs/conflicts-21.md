# conflicts-21: after an outage, a save of two large files leaves one missing

- **Found by** the model tester of conflicts.
- **Cause:** A group forms only of uploaded content, and nothing uploaded the content of its later members.
- **Fix:** A name whose gap needs a group uploads that content first.
- **Test:** `TestBacklogOfLargeTwoFileSavesShowsNoGap`.
- **Cost:** Files over 64 MiB still form no group, so their gap shows.
- **Still open:** That gap, which was read from the code and has no test.
