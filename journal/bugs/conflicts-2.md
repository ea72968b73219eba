# conflicts-2: two renames to one name lose an edit

- **Found by** the model tester of conflicts. Two sites renamed `plan.dwg` to `plan final.dwg`, and one saved `plan.dwg` again. The other's edit ended under no name. So it did with `log.2026.xlsx`.
- **Cause:** The name made the loser a backup, and any later version at the source, even a tombstone or the other site's save, counted as the end of its save. Any four digits passed for a Revit backup number.
- **Fix:** A losing backup under a derived name is dropped only if its own site has saved other content at the source since (`conflict.FollowsBackup`). Numbers count only with Revit's extensions.
- **Test:** `holders.txt`.
