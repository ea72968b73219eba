# restore-1: a restored state directory served old versions in an outage

- **Found by:** a model reviewer.
- **Cause:** A copy looked like a crash, after which P5 requires an answer without the store.
- **Fix:** The birth time of [the run's file](../recoverable-writes.md#the-proof) shows a copy. The gateway then catches up first, unless an administrator deletes `restored-copy`.
- **Second fix:** A model tester copied a backup of the same run over the state directory, which keeps birth times. The run file's change time now counts too.
  That alone misses rsync, which skips the unchanged file. So a journal segment or `index-position` that was born during the run, with an earlier modification time, also shows a restore.
- **Third fix:** `chown -R`, `chmod -R` and a backup by hard links move the change time too, and looked like a restore. Excusing a changed owner was rejected, since a restore is often followed by `chown`.
  The empty run file now has 64 KiB allocated beyond its end, which an overwrite releases and those commands keep (checked on ext4 and tmpfs). Where a trial truncation does not release them, the change time still counts.
- **Tests:** `TestRestoredCopyServesOnlyAfterCatchUpOrOverride`, `TestBackupThatIsRestoredOverItsDirectoryIsACopy`.
- **Limit:** An image at block level, or a file system without birth times, still looks like a crash. A virtual machine's generation ID is not used.
  Also undetected: a backup made under 9e351ba, which has no run record, and a restore that skips the run's file and either writes in place or sets no modification times (`rsync --inplace`).
- **Expected failure:** `restore/block_image_serves_old_version_in_outage.py`. The restored disk has the bytes of a clean stop, after which the brief demands an answer without the store.

## Built and not kept

Every start after an orderly stop or a reboot creates `restored-copy`. The script passed, but only because the office stayed closed for all 60 s of the outage. An ordinary restart meets the same condition, which breaks P5.
