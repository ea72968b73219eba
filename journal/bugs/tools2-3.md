# tools2-3: `restore` refused a time that `versions` lists

- **Found by:** a model tester of the operator's tools.
- **Symptom:** No save of a site whose clock was 90 s behind could be restored by its listed time. A regression from the fix of core2-3.
- **Cause:** The check for misdated changes also ran when the time names one version.
- **Fix:** A restore of one file to a listed time omits it.
- **Test:** `restore_refuses_listed_time.py`.
