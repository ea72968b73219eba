# journal-32: accepted costs of other fixes make needless copies (open)

- **Cause:** Each is in the file of its fix. Only that of [core5-2](core5-2.md) has a test.
- **Expected failure:** `databases_and_logs/rotation_by_former_reader_makes_copy.py`.
