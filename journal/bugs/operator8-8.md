# operator8-8: migrate omitted a directory's changed extended attribute

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A later run exited with 0 without applying it.
- **Cause:** `mergeDirectory` never compared extended attributes.
- **Fix:** They are merged like named streams; a change at both ends is a conflict.
- **Test:** `migration/migration_omits_changed_directory_attribute.py`.
