# operator10-12: a table with another letter case discarded the earlier ones

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `[[smb.Shares]]` silently removed the shares before it.
- **Cause:** the decoder matches fields in any case, but appends only to an array of the same spelling.
- **Fix:** a file with two spellings of one key is refused.
- **Cost:** such a file must be corrected before an upgrade.
- **Test:** `administration/capitalized_table_drops_earlier_ones.py`, which failed before.
