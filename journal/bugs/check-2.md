# check-2: a file is missing at other offices although its save was quick

- **Found by** `TestPromisesHoldDuringARollingUpgradeFromFormat2`, in one run: a read found no file 3 s after another office's gateway was killed.
- **Cause.** One client interleaved two saves in a directory, and the kill ended the second between the delete and the rename of the first. No group could hide the first gap, because it would have
  ended with a step of an unfinished save. So that delete was stored alone, and its replacement waited behind the held step for up to 12 s. 3c69b17 does the same.
  The history of the failed run was not kept: random interleavings with a kill gave this symptom in the same style of save, and no other.
- **Fix.** The delete waits while the other save may still finish, and is then stored in one group with that save's last step (`uploader/group.go`). A group no longer ends with a delete whose temporary file still exists.
  A tombstone names up to 8 temporary files of its client, not only the last. If a race rules out the group, the delete gives up its order and goes with its replacement, as a rename to a backup does.
- **Test.** The last four scenarios of `save_gaps.txt`. The random interleavings showed a gap in 16 of 1,000 runs before, and in none after.
- **Cost.** A save that is interleaved with a stalled one appears up to 14 s late, with the old version in its place until then.
