# seeds-1500062206: the oracle takes a partly written file for another content

- **Found by:** `simulate --seed 1500062206 --count 1`.
- **Showed as:** "#11 became the version of "probe/section.dwg" in the middle of a hidden update", although #11 was written to another file.
- **Cause:** `getVersionContent` identifies a content by its size modulo 512. `probeFlushesInMidSave` flushes two thirds of 1,601 bytes, and 1,067 bytes are the size of #11 modulo 512. No edit was lost. The oracle was not changed.
