# repairs2-3, repairs2-4, repairs2-6, repairs2-7: a lock moved a stale editor to a newer version

- **Found by:** a model tester of the area `repairs2`, one variant after each repair.
- **Symptom:** An open editor's update under a lock went into a colleague's version, with no copy.
- **Cause:** The attempted fixes of [stall2-3](stall2-3.md) changed the handle's working copy, and forgot what it had read.
- **Fix:** They are undone.
- **Tests:** `TestLockInMidSaveKeepsOwnCopy`, and the script of each ID.
