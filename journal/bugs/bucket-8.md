# bucket-8: an object imported under a collected name came back

- **Found by:** a model tester of the bucket tools.
- **Symptom:** A delete, rename or save made a `(conflict import)` copy.
- **Cause:** An adoption claims that its name has no entry object, but a collected tombstone's object stays.
- **Fix:** The importer publishes such a tombstone again, and stores the object as a save over it. It does the same for conflict names. Its first put of a name also starts above any collected generation.
- **Tests:** `TestImportAtACollectedNameDoesNotReturnAfterADelete`; `import_over_collected_name.py`.
- **Cost and limits:** One more GET per new object once `gc` has collected a tombstone.
- **Second fix:** A file that an earlier release had imported this way still got its copy. A put over an adoption that meets an emptied tombstone is now repeated against it, and fences and `verify` take a tombstone from before the adoption for an absent object. Test: `TestAdoptionOfAnEarlierReleaseAtACollectedNameGetsNoCopy`. A sequencer or gateway of an earlier release still makes the copy.
