# windows-13: a scan of an intermediate version hides a stale save

- **Found by:** A model tester with a scripted Windows client.
- **Symptom:** A scanner read the first of two saves, of which the second only took something back. The stale save left no copy or notice.
- **Cause:** The content was compared with the scanned version alone, and lacked no change since that.
- **Fix:** The load record says when the device may have a third version. Content is then no proof, unless it equals the replaced version. Cost: a listed notice for a user who has viewed two earlier versions since their last save.
- **Test:** `TestEveryStaleSaveIsKept` and `test/regression/run.py windows-13`. See [proof for stale saves](../stale-save-proof.md).
