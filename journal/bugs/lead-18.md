# lead-18: a save in progress hides another office's save for over 30 s

- **Found by:** a model's fuzzer, and again by a tester (a model) as handles3-5.
- **Showed as:** while a new file stays open, or is flushed under a lasting lock, its office does not see another office's save to that name.
- **Cause:** the local data keeps the name until it is published, and only that makes the conflict copy.
- **Tried and undone:** making that copy after 15 s. The other office goes on using the name, and the copy followed neither a later stream ([handles3-1](handles3-1.md)) nor a revocation. It was also needless for equal bytes.
- **Test:** `open_files/first_locked_flush_hides_remote_save.py`, an expected failure.
