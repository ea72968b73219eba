# saves1-3, saves1-4: a lost temporary name opens the wrong file

- **Found by:** a model tester of the area `saves1`.
- **Symptom:** Reads and creates got the user's conflict copy, a regression from [history-2](history-2.md). After a second write, the rename took the other office's file again.
- **Cause:** Every open was redirected, and only while the copy had its first save ID.
- **Fix:** Only opens that write, rename or delete an existing file are redirected, also to a copy that the user has continued.
- **Tests:** `TestLostTemporaryNameRedirectsOnlyChanges`, and `test/regression/run.py saves1-3 saves1-4`.
