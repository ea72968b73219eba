# upgrade-1: a second conflict copy of an AutoCAD save during a rolling upgrade

- **Found by** `TestPromisesHoldDuringARollingUpgrade`, in one of three CI runs and about one in ten runs on an overloaded machine.
- **Symptom.** A save in the backup style had two conflict copies, once under another site's name.
- **Probable cause,** from reading and not from a trace. Each such save deletes the last backup. If another site's rename to that backup was stored by half, the fix of [leads-3](leads-3.md)
  saved the document again. Format version 1 stores neither the data ID nor the author that mark this as a repeated version.
- **Fix.** At format version 1, the delete of a backup does not save the source again.
- **Test.** Only that random one.
- **Cost.** Until the volume leaves format version 1, leads-3 remains for a rename to a backup name that no save follows.
