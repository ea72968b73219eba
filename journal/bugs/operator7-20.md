# operator7-20: a bucket export's listing lacked a directory that replaced a file

Found by a model tester.

- **Symptom:** The export exited with 0, and `rclone copy` omitted the directory's files.
- **Cause:** MinIO lists nothing beneath a key that has versions. It does list the directory's own object, so a first check for that object found nothing.
- **Fix:** Export lists each directory that has contents, which costs a request for each, and reports a hidden one with exit code 3. It does not delete the versions, which are the destination's history.
- **Test:** `export/bucket_export_hides_replacing_directory.py`.
