# K23: a copy served an unimported overwrite of the same size

- **Found by:** the model that built support for copies; it was an accepted limit.
- **Symptom:** where ETags cannot be compared, the file had bytes that were never imported, and `import` called the key unchanged.
- **Cause:** an imported object has no hash, and a copy loses the version IDs that show an overwrite.
- **Fix:** the backup stores the findings of `verify --for-copy` in `copy-complete`. A copy takes no version for one that they name, unless its ETag matches. Reads fail until `import` takes the new write.
- **Tests:** `TestOverwriteThatTheOriginalReportedIsNotServed`; `backup_serves_overwritten_import.py`.
- **Cost and limits:** a key that is overwritten during the backup also needs an `import` after a restore. A copy that was made without the documented commands still has no evidence.
- **That copy** holds only the new bytes, and the volume only the old ETag, which for a multipart upload depends on unknown part sizes and with SSE-KMS on nothing. So an overwritten object and an intact one give copies that no reader can tell apart. Refusing both would make every large imported file unreadable after a move, and the only other evidence is a hash for which `import` would have to read the whole bucket.
- **Second fix:** Both are now refused unless the copy has a manifest; see [provenance](../provenance.md). Test: `plain_copy_serves_overwritten_import.py`.
- **Expected failure for what remains:** `import/copy_of_a_copy_serves_overwritten_import.py`. A plain copy of a backup carries the backup's manifest, and served a key that was overwritten in between.
- **Attempt, built and not kept:** trusting a manifest only for objects that are not newer than it, since the documented commands write it last. The script still failed: `rclone sync` copies both in no fixed order, and times have a resolution of 1 s.
- **Binding a manifest to its bucket** was only reasoned about. The restore of an earlier backup copies that backup with its manifest, and gives the same objects as this copy of a copy.
