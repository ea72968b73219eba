# operator9-3: after a restore from a copy of a backup, import opened an export to every user

- **Found by:** a model tester.
- **Showed as:** exit code 0, and every user could read the exported copy of a restricted file.
- **Cause:** `import` takes the time of `copy-manifest` for the end of the copy, and the manual's commands copied it before the plain keys, which lose their metadata.
- **Fix:** those commands copy it last, as those of a backup and a move do.
- **Cost:** none.
- **Test:** `backup/restored_copy_imports_export.py`, which runs the manual's commands and failed before.
