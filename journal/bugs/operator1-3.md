# operator1-3: a resumed `import` omitted later writes

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It exited with 0 without the keys written since the interruption.
- **Cause:** Finished ranges of the listing were reused at any age.
- **Fix:** After finishing the interrupted run, it lists and imports again.
- **Tests:** `TestResumedImportFindsLaterWrites`; `resumed_import_omits_later_writes.py`.
- **Cost and limits:** A second listing, which repeats the findings.
