# operator2-6: mkdirs, renames and deletes are refused after very many in one outage (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** They get `DISK_FULL`, although the manual promises that they are accepted beyond the journal's limits.
- **Cause:** Each counts towards the [memory of unstored changes](../../docs/smb.md#limits), whose limit follows from `journal.max_records`.
- **Fix:** None was tried. That limit bounds the gateway's memory.
- **Test:** `outages/outage_refuses_metadata_changes.py`, an expected failure.
