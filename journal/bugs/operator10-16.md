# operator10-16: after a restore, a kept save replaced another office's new one

- **Found by:** a model tester of the operator's tools.
- **Showed as:** with a kept state directory, an unstored save took the name with no conflict copy.
- **Cause:** its put had been attempted on a generation of the lost bucket. The restored one issued that number again, so the put was repeated before any check for a race.
- **Fix:** an attempt has also lost if the name has a later change by another gateway that is not its base.
- **Cost:** none measured. It relies on the two clocks being closer than the time between the outage and the restore.
- **Test:** `backup/kept_state_overwrites_other_office.py`, which failed before.
