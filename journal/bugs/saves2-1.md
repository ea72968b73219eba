# saves2-1: a copied and deleted file returned with its directory

- **Found by:** A model tester of saves.
- **Symptom:** After `cp -r d x; rm -r d; mkdir d`, a new `d/file` brought the old one back as a conflict copy.
- **Cause:** A regression of the fixes for conflicts-13 and clients1-7: a server-side copy is no load, so the device counted as stale.
- **Fix:** A deleted file of a former directory gets no copy while the device's server-side copy of it exists with its size.
- **Test:** "a file that was copied elsewhere and deleted does not return with its directory" in `test/scenarios/testdata/replaced_directories.txt`.
- **Limit:** if only the file is deleted, the copy is still made, since a stale save with a temporary backup sends the same requests.
