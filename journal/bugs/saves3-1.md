# saves3-1: a listing makes Linux append behind zeros

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** With an old version open for reading, `ls -l` between two appends left a gap. A regression from [clients-5](clients-5.md).
- **Cause:** The listing gave the reader's size, which the kernel takes for the append offset.
- **Fix:** It does so only while that handle can still read, and the machine has the name open for writing nowhere.
- **Tests:** `test/regression/run.py saves3-1`.
