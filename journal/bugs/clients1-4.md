# clients1-4: wildcards matched other letters

- **Found by** a model tester of SMB clients, on real processes.
- **Symptom.** `del U*.dwg` deleted `Übersicht.dwg`.
- **Cause.** Patterns were matched rune by rune on the decomposed form.
- **Fix.** They are matched on precomposed letters, with the case rules that tell look-alike names apart.
- **Test.** `TestPatternMatch`, and the regression script.
