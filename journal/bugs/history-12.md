# history-12: saves of an outage never reached the store

- **Found by** a model tester of recorded histories, on real processes.
- **Symptom.** Five saves in Word's style and a delete, all in one outage: saves 2 to 4 were nowhere.
- **Cause.** `belongsInHistory` left out a save that was renamed away, since it "lives on" at the destination. The destination was a temporary name, whose versions are dropped.
- **Fix.** A renamed save is left out only if its destination is stored, and it either lost a race or was a new file for less than 2 s. A file with a temporary name that outlasts a save (12 s) is stored too.
- **Test.** `TestEverySaveOfAnOutageReachesHistory`. Its first form passed without the fix, because a young delete gets a put of its own, and the regression script.
- **Cost.** A pending file that is renamed after more than 2 s is stored under both names.
