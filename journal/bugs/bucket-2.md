# bucket-2: a save in a repeated backup made the previous version unreadable

- **Found by:** a model tester of the bucket tools.
- **Symptom:** `restore` failed, and a racing append became a damaged save.
- **Cause:** `ReadWithFallback` tried only the current and the oldest version.
- **Fix:** It tries every version. Each caller verifies the hash or the generation.
- **Tests:** `TestReplacedVersionOfARepeatedBackupIsReadable`; `second_backup_hides_base_version.py`.
- **Cost and limits:** Content that is really missing costs one read per version of its name.
