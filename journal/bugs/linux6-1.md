# linux6-1: a Linux save by rename deletes a read-only document that a colleague has open (open)

- **Found by:** a model tester of the area `linux6`.
- **Symptom:** `sed -i`, `rsync` and `mv -f` fail, and the document is deleted at every office once the colleague closes it. Samba passes. See [clients6-9](clients6-9.md).
- **Cause:** `reserveRenameTarget` in `smb/files/rename.go` answers `ACCESS_DENIED` for the attribute before it checks the opens. The kernel then clears the attribute and unlinks the target.
- **Test:** `test/regression/run.py linux6-1`, as an expected failure.
