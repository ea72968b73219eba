# operator1-4: closing an office left its cut-off saves unrecoverable

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `drain --disconnect` and `retire` succeeded while only the closed disk had their bytes.
- **Cause:** The backlog omitted cut-off saves.
- **Fix:** It counts one until it is stored, except at format version 1, which never stores it.
- **Tests:** `TestDrainWithDisconnectStoresItsCutOffSaves`; `closed_office_loses_cut_off_saves.py`.
- **Cost and limits:** `drain --disconnect` waits for those uploads.
