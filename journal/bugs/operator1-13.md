# operator1-13, operator1-14: an export to a bucket misjudged whose an object was

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It kept its own file after a directory took the name, and adopted and deleted a foreign object with equal bytes.
- **Cause:** The directory's record replaced the file's, and objects had no time to compare.
- **Fix:** The file occupies the name until it is deleted, as in a directory. An object must have the same `x-amz-meta-mtime` to be adopted.
- **Tests:** `TestExportToABucketDeletesOnlyItsOwnObjects`; `bucket_export_keeps_replaced_file.py`, `bucket_export_deletes_foreign_object.py`.
