# clients2-16: `import` revived a moved and deleted directory with its old ACL

- **Found by:** a model tester of the clients.
- **Symptom:** A new key was readable by a user whose access to both parents had been revoked.
- **Cause:** The fix of [tools1-5](tools1-5.md) restricted a returning directory only if it had not been moved.
- **Fix:** It gets only what the parent that it was removed from allows too.
- **Test:** `import_opens_moved_removed_directory.py`.
