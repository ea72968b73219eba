# operator10-2: a repeated copy of a backup opened an export to every user

- **Found by:** a model tester of the operator's tools.
- **Showed as:** the first run lost objects and exited with 0. The second skipped the manifest, so `import` took those objects for new writes.
- **Cause:** the manual's commands ignored failures.
- **Fix:** they stop at a failure, and always write the manifest.
- **Cost:** none.
- **Test:** `backup/repeated_restore_copy_imports_export.py`, which failed before.
