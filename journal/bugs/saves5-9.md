# saves5-9: simultaneous saves in place in one office are mixed (open)

- **Found by:** a model tester of the area `saves5`, whose fuzzer lost an edit this way in 37 of 600 runs. The same seeds failed at 9bee4e9.
- **Symptom:** Two devices write one file in place at the same time, through handles that share write access and take no lock. Both saves are acknowledged, and one is whole in no file.
- **Cause:** Handles with write access share one working copy, as on any file server. A shared database relies on that, and sends the same requests.
- **Fix:** None tried.
- **Test:** `test/regression/run.py saves5-9`, an expected failure.
