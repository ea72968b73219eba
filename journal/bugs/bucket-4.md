# bucket-4: `gc` deleted the only intact version of a damaged file

- **Found by:** a model tester of the bucket tools.
- **Symptom:** The version before a lost pack expired although the file had a report.
- **Cause:** Only reports with a `Version` kept anything. History also refused every version beyond the cutoff.
- **Fix:** Every report keeps the versions of its name and of the names that the file was renamed from. History ignores the cutoff for a name whose current content is reported as damaged. Keeping the version alone did not pass the script.
- **Tests:** `TestReportKeepsTheVersionsOfItsFileUnderEveryName`, `TestEarlierVersionOfADamagedFileIsOffered`; `gc_deletes_versions_of_damaged_file.py`.
- **Cost and limits:** One listing per reported name in each `gc`.
- **Second fix:** The condemned versions under former names were kept but not offered, so `restore` skipped a damaged file that had been renamed. History now ignores the cutoff there too. Test: `TestVersionOfADamagedFileUnderItsFormerNameIsOffered`.
