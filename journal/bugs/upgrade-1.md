# upgrade-1: a second conflict copy of an AutoCAD save during a rolling upgrade

- **Found by** `TestPromisesHoldDuringARollingUpgrade`, in one of three CI runs and about one in ten runs on an overloaded machine.
- **Symptom.** A save in the backup style had two conflict copies, once under another site's name.
- **Cause.** Each such save deletes the last backup. If another site's rename to that backup was stored by half, the fix of [leads-3](leads-3.md)
  saved the document again. Format version 1 stores neither the data ID nor the author that mark this as a repeated version, so a racing save made a copy of it under the deleting site's name.
- **Fix.** At format version 1, the delete of a backup does not save the source again. The renaming site, which still keeps the file, waits until its save has ended or been abandoned. Before, it took the name that the save's last rename needs.
- **Test.** `format1/backups.txt`, which shows that copy without the fix.
- **Cost.** Until the volume leaves format version 1, only the renaming site guards a rename to a backup name against leads-3.
