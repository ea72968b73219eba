# late4-3: after a restore, one office's kept save replaced another's

- **Found by:** a model tester of the fixes.
- **Showed as:** the earlier save was only a retained version.
- **Cause:** the fix of operator10-16 needed the stored save to be the later one.
- **Fix:** another object with the generation that the put expects counts too.
- **Cost:** none measured.
- **Test:** `backup/two_kept_states_overwrite_each_other.py`, which failed before.
