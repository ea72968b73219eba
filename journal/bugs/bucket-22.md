# bucket-22: with the end of the feed lost, `export --delete` rolled its destination back

- **Found by:** a model tester of the bucket tools.
- **Symptom:** It replaced a file by an older version, deleted a newer one and exited with 0.
- **Cause:** Nothing in the feed shows that its last batches are lost, and `export` compared its position with nothing.
- **Fix:** `export` and `gc` compare it with the sites' status objects, and `export` with that of its earlier runs.
- **Tests:** `TestLostEndOfTheFeedReplacesAndDeletesNothing`; `export_with_lost_feed_end.py`.
- **Cost and limits:** After a restore from a backup, an export to the old destination replaces nothing until the feed has passed its earlier position.
