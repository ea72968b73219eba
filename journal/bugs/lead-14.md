# lead-14: a save by delete and create beside an open handle leaves no file

- **Found by:** a tester (a model).
- **Showed as:** the create got `DELETE_PENDING`, the colleague's close deleted the file, and nothing was reported.
- **Cause:** only a successful create tied a delete to a save.
- **Fix:** the first such refusal for the deleting client is reported as a possibly interrupted save. The delete stands, as on Windows: a program that repeats its create until the name is free sends the same requests.
- **Cost:** that program gets a needless report.
- **Test:** `open_files/refused_create_leaves_document_deleted.py`.
- **Second fix:** such a delete is undone 5 s after it takes effect, unless the name is used again, as after any other refused save. A deliberate delete returns if another program of that computer tried to create the file meanwhile.
  A restart before that leaves only the report. The script now demands the file, and `TestDeleteIsUndoneOnlyIfItsCreateWasRefused` failed before.
- **Third fix:** the pending delete records the refusal, so a start does not carry it out, and the delete journals its undo for those 5 s. That is one more record for each such delete. `TestRefusedCreateUndoesDeleteAcrossRestart` failed before.
