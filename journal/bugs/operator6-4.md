# operator6-4: a restore to before an import's conflict made its resolved copy again

- **Found by:** a model tester of the operator's tools.
- **Cause:** A conflict copy has the save time of its content, so it seemed to exist before the conflict.
- **Fix:** From format version 3 on, a copy that `import` makes has an `import_time`.
- **Test:** `restore/restore_makes_copy_from_later_conflict.py`.
- **Remainder:** The copies that gateways make were [feed6-4](feed6-4.md).
