# feed2-5: the documented repair of a fork deleted the only snapshot

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** On a volume with a trimmed feed, no gateway started after the repair.
- **Cause:** docs/feed.md said to delete `snapshots/latest`, and then to discard every index.
- **Fix:** It says to copy back the last version from before the loss.
- **Test:** `fork_repair_deletes_only_snapshot.py`.
- **Cost and limits:** Over 6 hours after that version was superseded, the repair needs a gateway that has not run since the loss. That case was not run.
