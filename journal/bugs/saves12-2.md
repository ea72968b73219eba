# saves12-2: a Mac that opens a document causes a notice at its sole editor's next save

- **Found by:** a tester (a model), in the fix of [history10-1](history10-1.md). df049876 lists nothing.
- **Showed as:** Ana saved through a temporary file with a named stream that changes at each save. Ben only read the file and wrote `com.apple.lastuseddate#PS`, as macOS does. Her next save was listed for removing an unread stream of his version, although the stream was her own.
- **Cause:** `endsWithColleagueStreamWrite` also counts the write of a system stream. The device's record of its own stream does not follow the rename of the temporary file ([history10-8](history10-8.md)), so that stream counts as unread.
- **Expected failure:** `streams/viewer_causes_notice_for_own_stream.py`.
