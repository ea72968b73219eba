# linux-2: a copy that is resumed after the client's reboot saves a mix

- **Found by:** a tester (a model).
- **Showed as:** `curl -C -` and `rsync --append` joined the new file's tail to the old version.
- **Cause:** the record of a lost overwrite was keyed by the client GUID, which a reboot changes.
- **Fix:** a second record is keyed by the user and the address. It is missing if the address changes, or if the gateway lost the handle in a restart.
- **Cost:** a reboot no longer ends the errors of resume-1.
- **Test:** `linux_client/linux_resumed_copy_after_client_reboot_mixes_versions.py`.
- **Second fix:** that record is written when the rewrite begins, so it outlasts the gateway. It costs two more writes of 64 bytes for each overwrite. `TestRebootedClientCannotResumeRewriteThatKillHasLost` failed before.
- **Not built:** a key without the address. One cut-off overwrite would then fail the appends of every computer that shares an account.
- **Third fix:** the comparison of [clients6-14](clients6-14.md) needs no address (`TestResumedCopyIsRefusedFromAnotherAddress`, which failed before).
  `open_files/resumed_short_overwrite_from_new_address_mixes_versions.py` shows the rest, as an expected failure.
