# clients1-10: all SMB 2.0.2 devices of a user were one

- **Found by:** SMB clients
- **Symptom:** Two such devices overwrote each other with no copy.
- **Cause:** That dialect sends a client GUID of zero.
- **Fix:** The GUID is then derived from the address.
- **Test:** `test/regression/administration/zero_client_guid_joins_devices.py`.
- **Cost and limits:** Two such devices of one user behind one address still count as one.
- **Expected failure:** `test/regression/administration/zero_client_guid_joins_devices_at_one_address.py`.
- **Notice:** Such devices count as two programs, so they get the notices of [K19](K19.md).
