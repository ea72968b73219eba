# links3-1: an open handle misses its file's move to a variant name

- **Found by:** a model tester of the area `links3`.
- **Symptom:** A new file moved to its variant name ([clients1-19](clients1-19.md)) while it was open, and its handles stayed at the colleague's file.
- **Cause:** The uploader makes that move, and the open file got no rename event.
- **Fix:** When a distinct name replaces a version, its open files move to the variant name that has their document.
- **Test:** `test/regression/run.py links3-1`.
