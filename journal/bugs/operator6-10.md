# operator6-10: `verify --for-copy` takes an emptied key for damage

- **Found by:** a model tester of the operator's tools.
- **Symptom:** If an empty object has overwritten an imported key, the finding is `content` instead of `import`, although the file is intact.
- **Cause:** `checkCopyability` reads one byte of the current version, which fails with status 416.
- **Fix:** It then reads the object without a range.
- **Test:** `administration/verify_takes_emptied_key_for_damage.py`.
