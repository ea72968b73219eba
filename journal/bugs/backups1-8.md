# backups1-8: `import` opened the new content of a moved file

- **Found by:** a model tester of the import fixes.
- **Symptom:** The file had inherited its restriction at its new place, or another file had taken its name.
- **Cause:** The fix of [leads-13](bucket-7.md) read only stored descriptors, and only the current tombstone.
- **Fix:** The new content gets only what every file that has left the name since the last import now allows, by inheritance too.
- **Tests:** `TestWrittenKeyKeepsThePermissionsOfItsMovedFile`; `import_opens_moved_file.py`.
