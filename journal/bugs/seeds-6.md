# seeds-6: an old and full disk stored a save's delete before it undid it (open)

- **Found by:** the simulation, with seed 2589 at b60099f.
- **Symptom:** A file was deleted at other offices, and returned 3.6 s later with the same content. Nothing was lost.
- **Cause, from the trace:** The disk image was taken between the delete and the create of a save. A full disk postponed the undo of that delete for 36 s, and the uploader then stored the tombstone and the undo separately.
- **No fix was tried.** The uploader would have to hold a name whose recovery is pending. The oracle excuses the absence after a lost disk, but not the return. Only that seed shows it.
