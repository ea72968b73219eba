# handles3-6: a new file with equal bytes drops another office's stream

- **Found by:** a tester (a model).
- **Showed as:** two offices copied one template to one name. The first also wrote a stream, and after the second's close no file had it.
- **Cause:** equal data needs no conflict copy, and nothing judged the streams of the replaced file.
- **Fix:** a new file that replaces another office's makes a copy if that has a user's stream which it lacks.
- **Cost:** a copy with the same data.
- **Test:** `streams/equal_create_drops_remote_stream.py`, which failed before.
