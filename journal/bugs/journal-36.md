# journal-36: a restart renews a heavy writer's share of the journal

- **Found by:** a model.
- **Showed as:** Recovered content has no owner, so after a restart the heavy writer filled the journal to 99.7%, and a colleague's save of 1 MB was refused. A new GUID was not tried.
- **Fix:** none was tried.
- **Expected failure:** `restarts/restart_renews_journal_share.py`.
