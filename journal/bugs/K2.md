# K2: a stored file is deleted before its conflict copy is stored

- **Found by** the simulation, seed 100549900.
- **Cause:** A save renamed the file aside, made its conflict copy and deleted it. The delete was stored first, and the disk was then lost. The temporary name only removed the order that usually prevents this.
- **Fix:** The delete of a renamed file waits for the pending copy of its content (`replica/rename_source.go`).
- **Test:** `TestDeleteOfARenamedFileWaitsForItsConflictCopy`.
