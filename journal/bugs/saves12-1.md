# saves12-1: each conflicting save with a changed named stream gets its own copy

- **Found by:** a tester (a model), as the cost of the fix of [history10-5](history10-5.md). df049876 updates one copy for each editor.
- **Showed as:** Two editors went on saving without a reload, and each save wrote other bytes to a named stream. Twelve saves made eleven conflict copies instead of two. Nothing is lost. A constant stream, such as a Finder tag, and system streams have no such effect.
- **Cause:** `lacksLaterStream` cannot tell a stream that the editor has rewritten from one that a merge has replaced, so no copy is superseded.
- **Expected failure:** `streams/each_save_with_stream_gets_new_copy.py`.
