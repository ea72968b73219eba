# saves3-2: emptying a log fails its writer

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** A program that had created a log got errors for good after another computer emptied it. A regression from [clients2-15](clients2-15.md).
- **Cause:** A first write at offset 0 counted as a save.
- **Fix:** It counts only if the open asked for a new or emptied file. A handle that was cut off also resumes if it appends at the new end.
- **Tests:** `test/regression/run.py saves3-2`.
- **Costs and limits:** A log that was opened like a save still fails ([stall2-4](stall2-4.md)).
