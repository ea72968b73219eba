# clients5-10: a Linux save by rename just after another machine's reads deletes the document

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** A Linux machine reads a file twice, with another machine's open between. For a second, a rename onto the name gets `ACCESS_DENIED`. The renaming kernel then unlinks the target and fails again, so the document is deleted at every office. Samba passes.
- **Cause:** Linux 6.1 keeps a closed handle that it has reused until its timer ends, even after a break. `reserveRenameTarget` in `smb/files/rename.go` fails at once instead of waiting for that CLOSE.
- **Fix:** For 1.5 s after a Linux client has lost handle caching, its handles count as possibly closed. A rename, delete or conflicting open by another machine waits for that (`recordHandleCachingLoss` in `smb/files/linux.go`).
- **Cost:** Such a request waits up to 1.5 s if the file is really open.
- **Second fix:** Beside a mount with a `closetimeo` above the default of one second, the rename fails, but the document stays. See [clients6-9](clients6-9.md).
- **Test:** `test/regression/run.py clients5-10`.
