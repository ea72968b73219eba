# clients10-5: a directory that was made again lost its name to a racing grant, unreported

- **Found by:** a model tester of clients.
- **Cause:** The mkdir went ahead of the removal at its name, and the feed had another DACL there by then.
- **Fix:** With the fix of [clients10-4](clients10-4.md) it waits for the removal. If it goes ahead of a slow one and gets a conflict name, that is reported. No cost was measured.
- **Tests:** `TestRaceOfADirectoryThatIsMadeAheadOfItsRemovalIsReported` failed without the fix. `directories/recreated_directory_loses_name_after_racing_grant.py`.
