# saves9-5: a locked stale whole save silently replaces a locking colleague's unflushed edit

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** No copy or notice, after a read of 64 unchanged bytes.
- **Cause:** Between devices that lock, any read stands for a read of all locked writes.
- **Fix:** The session remembers the bytes that it has taken as read. If it overwrites one of them and changes over half of the file, their version is reported.
- **Cost:** A database transaction that changes over half of its file and reuses a colleague's page unread gets that notice.
- **Remains:** A partial save of such bytes, or a whole one whose parts are published before they reach half, gets no listed notice.
- **Test:** `test/regression/run.py saves9-5` and `TestRules`.
- **Tried:** Keeping the version that a locked partial update overwrites without any read passes `locked_patch_of_unflushed_edit_gets_no_copy.py`, the expected failure. It fails two cases of `TestRules`, which demand a file server's result between devices that lock. That save has no notice of any kind.
