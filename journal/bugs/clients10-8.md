# clients10-8: Keep copy replaces another user's file that was renamed to the name

- **Found by:** a model tester of clients.
- **Showed as:** within 60 s of the original's delete, another user saved an unrelated file at its name through a temporary file. Keep copy replaced that, which stayed in history.
- **Cause:** such a rename continues the removed document, whoever makes it.
- **Tried:** nothing was built. A user who had the document open sends the same requests, and that save must get the document's racing revocations.
- **Test:** `resolution/keep_copy_replaces_file_renamed_to_name.py`, an expected failure.
