# saves2-2: cp, edit and cp back made conflict copies

- **Found by:** A model tester of saves.
- **Symptom:** Offices that took turns in that way from Linux got a copy at each turn.
- **Cause:** A regression of the fix for clients1-7: a server-side copy counted only for a rename of its target.
- **Fix:** It also counts if the device has loaded the target. The save is then ambiguous, as it was before that fix.
- **Test:** "a server-side copy that is loaded, edited and copied back makes no copy" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** An earlier load of the target's name counts too.
