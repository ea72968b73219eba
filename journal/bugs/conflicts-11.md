# conflicts-11: an unchanged file displaces another office's save

- **Found by:** a model tester of the area `conflicts`.
- **Symptom:** Two steps that changed no bytes took the name from a racing save, which became a conflict copy, or undid a delete.
- **Cause:** Only the last pending change tells the merge which version it repeats.
- **Partly fixed:** A change of metadata now inherits that from the save before it. A second rewrite, a tag after the rewrite, and a rename away and back still win the race. Inheriting it across saves fixed the second rewrite, but was undone: the first save's hash is unknown then, so the undo of a stored edit could be dropped. The tag and the rename were not tried.
- **Second fix:** A rewrite of up to 8 MiB is compared with its base when it is acknowledged, if the device has only that version. Equal data keeps its identity, so neither a second rewrite nor a tag makes it an edit. The comparison ends at the first difference.
- **Tried:** Marking a rename back as unedited while the removal of its name is pending passed the script and 600 seeds. But that removal can already be stored, with its reply lost.
  Another office's new file at the name then replaced the returned one with no copy. Two scenarios "a rename back keeps a name ..." fail with that change, so it was not kept.
- **Third fix, undone because it lost a file ([seeds-1500037815](seeds-1500037815.md)):** `FindUndoneRename` decides at the merge and at the put, not at the acknowledgement, and only while no put of the removal has been attempted. No other site can then have seen the name vacated.
  The returned file gives way to an edit, whichever is stored first, and is marked like a confirmation. Five scenarios fail without it.
- **Remains:** Larger files, and the rename back, for which the script is an expected failure. It also undoes a racing delete. The other name may be stored, and a site that shows both may delete this one as a duplicate: giving way would then leave neither.
- **Not built:** Withdrawing both renames from the journal. A crash can bring retired changes back, and would then repeat the first rename without the second.
- **Tests:** `TestScenarios/unchanged_data`, and `test/regression/run.py conflicts-11`.
