# staff-9: a kept project was ready too early

- **Found by:** a model tester.
- **Showed as:** "Ready" while a readable file beneath an unlistable directory was still being fetched.
- **Cause:** the progress covered only the files that the user can list.
- **Fix:** "Ready" also waits for those files. The counts still omit them.
- **Cost:** the page walks the whole kept tree, and reveals that something unlisted is being fetched.
- **Test:** `portal/ready_too_early.py`, which failed before.
