# seeds-1216: a backup that has received another office's tag gets a copy

- **Found by:** the search of `TestSimulationFailsWithoutTheEarlyOutcomesOfALockFile`; `simulate --seed 1216 --count 1 --extended` at a4493e01. The seed fails from 2f856c23 on, whose additional read changed its schedule.
- **Showed as:** needless conflict copy "turn2 (conflict site1).previous". Nothing was lost.
- **Cause:** A partitioned office tags the document while a save renames it to `turn2.previous`, and the tag follows that rename. A later save renames the document over that backup. Its user has never read the backup, whose last writer is now a colleague, and `.previous` is no recognized backup name. So the rule for unread files makes a copy. The exemption for such backups needs their rename's source, which the tag's write probably drops.
- **Test:** None but the seed. Seed 1332 also makes a needless copy of such a backup. That mutation's search now starts at seed 1333, and ends at 10055.
