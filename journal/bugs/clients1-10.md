# clients1-10: all SMB 2.0.2 devices of a user were one

- **Found by:** SMB clients
- **Symptom:** Two such devices overwrote each other with no copy.
- **Cause:** That dialect sends a client GUID of zero.
- **Fix:** The GUID is then derived from the address.
- **Test:** `test/regression/administration/zero_client_guid_joins_devices.py`.
- **Second fix:** A logon beside another session of that user and address gets another GUID. Test: `zero_client_guid_joins_devices_at_one_address.py`, which failed before.
- **Cost:** Two connections of one computer are two devices, so a file that one loads and the other saves can get a needless copy.
- **Remains:** A logon joins a session that has open files, because it may be that client's reconnect, whose unflushed writes would otherwise be split in two. Devices that are never connected together, or swap their order after a restart, are confused too. They count as two programs, and get the notices of [K19](K19.md).
- **Third fix:** The GUID also depends on the NTLM workstation name, so that remains only for devices that send none or the same. Test: `zero_client_guid_joins_named_workstations.py`, which fails at df049876.
  A client that invents a name for each connection is a new device each time.
- **Expected failure:** `administration/zero_client_guid_joins_workstations_of_one_name.py`.
