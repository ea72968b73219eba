# operator7-21: a doubled slash let an export write into the volume's prefix

Found by a model tester.

- **Symptom:** `export s3://BUCKET//.sitefs` succeeded on MinIO.
- **Cause:** The check compared a prefix that the store normalizes.
- **Fix:** A destination with an empty, `.` or `..` component is refused.
- **Test:** `export/export_writes_into_volume_prefix.py`.
