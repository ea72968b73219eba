# lead-18: a save in progress hides another office's save for over 30 s

- **Found by:** a model's fuzzer. Two scenarios now reproduce it.
- **Showed as:** while a new file stayed open, or was flushed under a lasting lock, its office did not see another office's save to that name.
- **Cause:** the local data keeps the name until it is published, and only that made the conflict copy.
- **Fix:** the other office's version gets its copy after 15 s, if the local save has made no version meanwhile.
- **Cost and limits:** the copy is needless if that save is then abandoned. A temporary name gets none, and nor does a version that arrived before a restart.
- **Test:** `hidden_versions.txt`, whose two cases failed before.
