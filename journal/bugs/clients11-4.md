# clients11-4: a stale patch that sets its loaded size adds zeros to a shorter version

- **Found by:** a tester (a model), with random turns at one file. df049876 has it too.
- **Shows as:** the name has a mix that ends with zeros, and there is no copy or notice. The colleague's document is only in history.
- **Cause:** The patch overwrites no changed byte, and a size that undoes a colleague's truncation does not count as a change that it overwrites.
- **Expected failure:** `stale_saves/stale_patch_with_loaded_size_adds_zeros.py`.
