# leads-16: `restore` put back a version without packs

- **Found by** a model tester of other testers' leads, on real processes.
- **Symptom.** A readable file became unreadable, with exit code 0.
- **Cause.** `CheckStored` read only the entry object.
- **Fix.** It reads the last needed byte of each pack. A version with an open damage report is skipped too.
- **Test.** `TestRestoreSkipsAVersionWhosePacksAreMissing`, and the regression script.
- **Cost.** One request for each pack of a restored file.
