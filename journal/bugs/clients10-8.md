# clients10-8: Keep copy replaces another user's file that was renamed to the name

- **Found by:** a model tester of clients.
- **Showed as:** within 60 s of the original's delete, another user saved an unrelated file at its name through a temporary file. Keep copy replaced that, which stayed in history.
- **Cause:** such a rename continues the removed document, whoever makes it.
- **Fix:** it still does, since a user who had the document open sends the same requests. From format version 5 on, the file records that another user had removed its name, in `Metadata.name_reuse_id`. The copies of earlier conflicts then allow only Keep both.
- **Cost:** that refusal also follows a real save of a document that a colleague has just deleted or renamed.
- **Tests,** which failed before: `resolution/keep_copy_replaces_file_renamed_to_name.py` and `TestResolutionDoesNotReplaceAFileThatAnotherUserRenamedToTheName`.
