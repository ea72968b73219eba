# storage-13, leads-6: a relay or sequencer on another copy of the bucket was used

- **Found by:** a model tester of storage, and one of open leads.
- **Symptom:** After a move, a relay stored packs in the old bucket. A gateway on a backup changed production through production's sequencer.
- **Cause:** Servers were matched by the volume ID, which a copy shares.
- **Fix:** A client puts a random probe, and uses a server process only if that reads it (`relay/bucket_check.go`). `doctor` does the same. A bucket ID from a version ID was rejected: replication preserves version IDs, and released servers would ignore the field. The probe's key is one that they already relay.
- **Tests:** `TestOnlyAServerOfTheSameBucketIsUsed`; `relay_on_old_bucket_loses_packs.py`, `restore_test_writes_to_production.py`.
- **Cost and limits:** One more round trip per session. The first session with a server process takes three, and needs the store. Gateways of earlier releases do not check.
