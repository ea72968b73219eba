# saves2-2: editing a server-side copy makes a conflict copy (open)

- **Found by** a model tester of the fixes to conflict verdicts, on real processes.
- **Symptom.** Offices that take turns with `cp doc work`, an edit and `cp work doc` get copies of a compressed file.
- **Cause.** Since [clients1-7](clients1-7.md), a server-side copy is no load.
- **Fix.** None. Counting a copy whose target the device has loaded was tried (81fa37b) and undone, because it [lost an edit](links2-1.md). It would have to require a load of that very copy.
- **Test.** The regression script, an expected failure.
