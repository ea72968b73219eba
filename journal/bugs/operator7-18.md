# operator7-18: an overwritten version `null` gave a torn read

Found by a model tester.

- **Symptom:** A read mixed cached blocks of the imported bytes with those of an equal-size overwrite, and `import` and `verify` exited with 0.
- **Cause:** The ID `null` was taken to identify the bytes.
- **Fix:** A read of that version compares the ETag, and fails as for a missing object. `import` reports the key with exit code 3. An adoption without an ETag hash cannot be compared.
- **Test:** `import/overwritten_null_version_is_torn.py`.
