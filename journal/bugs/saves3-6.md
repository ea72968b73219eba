# saves3-6: overlapping overwrites mix after a flush

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** One FLUSH in mid-save brought [clients2-15](clients2-15.md) back. Two overwrites at the same instant could also fail one.
- **Cause:** A save counted as in progress only while it had unflushed writes.
- **Fix:** A handle that asked for a new or emptied file counts from its open to its close. Another device's overwrite first publishes what it has flushed.
- **Second fix:** A truncation through an open handle shares the working copy, so it interrupts the other devices' handles that may be writing the whole file (`vfs/interrupted_save.go`). If they had flushed everything, their next change decides. It succeeds if it empties the file, replaces what the handle has read since, or appends as a log's writer does. Otherwise it fails, with the FLUSH and CLOSE.
- **Tests:** `TestTruncationFailsRestOfFlushedSave`, `TestTruncationSparesFlushedSaveThatStartsAgain`, and `test/regression/run.py saves3-6`. Of random interleavings of two or three saves, 61 of 400 mixed before the second fix, and none of 1,500 after it.
- **Costs and limits:** Another computer's overwrite of a log that was opened that way does not shorten it for its writer, and makes a conflict copy. After another computer's truncation, that writer fails unless it appends at the new end, which Linux does not.
