# operator9-4: on MinIO, import and a backup omit the keys beneath a prefix that is or was a key

- **Found by:** a model tester.
- **Showed as:** both exited with 0, and the restored file was unreadable.
- **Cause:** MinIO lists nothing beneath a key that has versions, although it serves those keys.
- **Fix:** the backup's last step lists each directory of an imported file once, and exits with 3 if the store hides it.
- **Cost:** one listing for each such directory.
- **Test:** `backup/backup_omits_keys_hidden_by_minio.py`, which failed before.
- **What remains:** `import` cannot learn of keys that no listing shows, not even one of that prefix. `import/import_omits_keys_hidden_by_minio.py` is its expected failure.
- **Attempt, built and not kept:** six probes for each listed key `K`: both listing calls, with the prefix `K/`, with a longer prefix that the hidden key has, and starting after `K/`. MinIO showed the hidden keys to none, and the script still failed.
