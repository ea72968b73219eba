# pairs7-3: a batch of saves with backups was stored at 3 files a second

- **Found by:** a model tester.
- **Cause, fix and cost:** Those of [commit-2](commit-2.md).
- **Tests:** Three styles of `TestBatchOfSavesAndRemovalsAppearsWithin30Seconds`, which failed without the fix, and `uploads/batch_of_saves_with_backups_is_serial.py`.
