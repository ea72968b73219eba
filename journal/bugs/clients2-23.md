# clients2-23: a wildcard takes U+0130 for an i

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** `del i*.dwg` deleted `İstanbul.dwg`.
- **Cause:** Its folded form is two characters that do not compose.
- **Fix:** Patterns treat them as one.
- **Tests:** `test/regression/run.py clients2-23`.
