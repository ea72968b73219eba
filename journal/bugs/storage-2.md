# storage-2, storage-10: the wrong errors counted as permanent

- **Found by** the model tester of storage. A tag on an archived file stopped its client's later saves for good. Credentials that were refused for 4 s let later changes overtake a large save.
- **Cause:** Archived content counted as an outage, and every denial as permanent. A permanent error lifted only the order, and not the waits of a replacement, a rename or a conflict copy.
- **Fix:** `uploader/failure.go`. Damage and archived content are permanent. So is a denied read, if the volume object is readable twice meanwhile. Denied puts are an outage. A failed save is superseded when a replacement is behind it, and no save waits for a failed prerequisite. The tombstone of a rename still waits, so the file keeps its old name at other sites.
- **Test:** `TestUnreadableBaseBlocksNoOtherSave` and `TestRefusedCredentialsKeepTheOrderOfChanges`.

## The old name is saved again

- **Cause:** That save dropped the wait for the rename's destination, so other sites had the file only in history.
- **Fix:** The stored version first gets a conflict copy, which needs only its manifest (`replica/blocked_rename.go`).
- **Cost:** That copy is needless once the rename is stored. If the manifest is unreadable too, the file is only in history until then.
- **Test:** `uploads/renamed_file_with_unreadable_base_has_no_name.py`, which failed without the fix.
