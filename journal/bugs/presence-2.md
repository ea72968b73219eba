# presence-2: a resumed primary lists its old documents

- **Found by:** a model.
- **Showed as:** A primary that resumes announces its list before it learns of the takeover, and nothing withdraws it: it stayed for 30 s. That happened in 3 of 5 plain runs, so the script keeps the store from it until then.
- **Fix:** none was tried.
- **Expected failure:** `pairs/resumed_primary_lists_old_documents.py`.
