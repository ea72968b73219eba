# clients2-19: a stale save through an open handle got no copy

- **Found by:** A model tester of clients.
- **Symptom:** A handle was open during the save of a colleague in the same office, and then replaced every byte. The colleague's edit was only in history.
- **Cause:** Any save through a shared working copy counted as current.
- **Fix:** One that overwrites over half of another device's version counts only if its handle has read half of that. See also [edits2-4](edits2-4.md).
- **Test:** `stale_saves/open_handle_overwrite_gets_no_copy.py`, and "a handle that replaces a colleague's version unread makes a copy".
- **Changed expectation:** In "a shared database and its journal make no copy in one office", two handles replaced a file of two bytes unread, which is this bug. They now read it, and a second scenario has unread writes of pages.
