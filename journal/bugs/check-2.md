# check-2: a file is missing during a rolling upgrade (open)

- **Found by** `TestPromisesHoldDuringARollingUpgradeFromFormat2`, in one run on two cores that other tests also used. It can fail that test again.
- **Symptom.** One read, at an office that still ran 3c69b17, found no file a few seconds after another office's restart. No save of the file had failed or taken 12 s.
- **Cause.** Not traced. It resembles [K13](K13.md), which that release has. The checker [excused](../strict-checks.md) such a read after any save of over 1 s.
- **Fix and test.** None.
