# Seed 7700162: a save deletes a file that a colleague has swapped onto its temporary name

- **Found by:** `simulate --pairs` at 8f6d16ee, in 1 of 2,000 seeds. At e803a802 the seed passes without a fix, but the scenarios fail.
- **Symptom:** A save moved `x` to `x.sb-11/old`. Another office swapped that file with one that the saving user had written. The save then deleted `old`, with no copy.
- **Cause:** The check asked who had written the deleted version, how it had got there, and whether the document was still the device's save. None of that says whether the save meant to delete it.
- **Fix:** Every rename aside marks the device's record at the destination, and a rename to the next temporary name carries the mark. A delete there may discard only the data that was moved, or a later backup of the document.
  Anything else gets a copy (`holdsOtherFile`). A load or a save at that name replaces the record, and the device's delete or rename ends the mark, so a later delete is the user's again.
- **Cost:** A user who deletes a backup by hand, onto which a colleague has put another file that the user has not read, gets a copy. The next save already made one there.
- **Test:** `moved_aside_files.txt` in the scenarios. Without the fix, those with the user's own original, a backup's name, a replaced document and a second temporary name fail.
- **Earlier attempt:** df049876 removed two exclusions from `wasSavedAside` and added one. It missed the four cases above, because `recordSave` marked only data that the device had not written.
- **Wrong guess:** *The rename source identifies every later backup.* A write of a named stream drops it, so a tagged backup got a needless copy. At a backup's name the document ID counts too.
- **Wrong guess:** *The mark can outlast its save.* Word reuses its temporary names, so deleting a colleague's leftover there made a copy under the earlier document's name. Ending the mark costs one local record for each such save; its time was not measured.
- **What cost the time:** `simulate --seed N` without `--count 1` ran 10,000 seeds, for 12 minutes. One of them failed, without any fix. Its number and output were not kept.

## The name of the copy

The author of df049876 changed a new scenario to expect `conflict A` for a file that A had saved and B had swapped and tagged. The manual named a copy "after the site that saved it", so that expectation was right.
The two scenarios beside it were the ones that disagreed with the manual: they expect `conflict B` for the same file without the tag. `getCopySite` takes the site of a version's last change, which may be a rename, except after a write of streams or metadata.
Release 9e351ba does the same, and a gateway finds an existing copy by that name, so another rule would make duplicates beside it. The manual now gives the rule.
