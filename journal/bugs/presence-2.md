# presence-2: a resumed primary lists its old documents

- **Found by:** a model.
- **Showed as:** A primary that resumes announces its list before it learns of the takeover, and nothing withdraws it: it stayed for 30 s. That happened in 3 of 5 plain runs, so the script keeps the store from it until then.
- **Fix:** none was tried.
- **Expected failure:** `pairs/resumed_primary_lists_old_documents.py`.
- **Later fix:** A gateway that stops serving announces an empty list, which takes at most 1 s. Until it learns of the takeover, its documents are still listed. The script failed before; see also `TestStoppedOfficeWithdrawsItsEditors`.
- **Changed tests:** Two tests that stop an office to model its silence now lose its last message too.
