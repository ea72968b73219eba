# clients2-1: a rewritten server-side copy replaced a colleague's edit

- **Found by:** A model tester of clients.
- **Symptom:** A stale editor made its temporary file by server-side copy, overwrote it and renamed it onto the document. There was no conflict copy.
- **Cause:** Any rename of the copy's name counted as building on the copied version.
- **Fix:** It counts only if the device has [loaded the copy](saves2-2.md), or the renamed file still shares half of its bytes with that version.
- **Test:** `stale_saves/rewritten_server_side_copy_gets_no_copy.py`, and "a server-side copy that is overwritten unread does not stand for a load".
- **Cost:** A copy that is patched unread, stored, and only then renamed back is judged by its content, and can get a needless conflict copy.
