# keys-1: a retired gateway without bucket credentials still received new files

- **Found by:** a model tester.
- **Cause:** sequencers and relays admitted every holder of one shared secret.
- **Fix:** [a key for each gateway](../gateway-keys.md), which `retire` revokes.
- **Test:** `administration/revoked_office_keeps_receiving.py`, which fails with 5c889882.
