# K17: devices of one account stood in for each other after a lost disk

- **Found by:** The audit with few files and many editors.
- **Symptom:** A stale editor replaced a version with no copy.
- **Cause:** Its record was lost, and it inherited that of another device that had loaded the version.
- **Fix:** While records may be lost, an inherited record never prevents a copy, except that of a script at the same address that has read nothing.
- **Test:** "a record that is inherited after the loss does not rule out a lost one" in `test/scenarios/testdata/disk_loss.txt`. It expected only a mark before.
- **Cost and limits:** For 30 days after a lost disk, a device that gets a new client GUID between a load and its save makes one needless copy. The simulation's check for needless copies now permits that case.
- **Regression:** a first version also copied a script's own saves (edits1-10). A local save by the same user is now exempt at the same address.
