# feed6-5: a restored file misses revocations if it was saved by temporary file elsewhere

- **Found by:** A model tester of the fix of [leads-23](leads-23.md), of which it is a remainder.
- **Symptom:** An imported file is moved out of a restricted directory, saved by temporary file, and restored at its old path. A revocation that a client applies to that directory's children then misses it.
- **Cause, from the code:** The save gives the default DACL another owner. `merge.IsDefaultDescriptor` compares all bytes, so `RestrictFileAccess` makes the inherited entries explicit.
- **Fix:** It compares only the DACL.
- **Test:** `test/regression/run.py feed6-5`.
