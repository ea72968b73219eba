# seeds-1600024308: a put that takes over a minute to prepare is fenced at each attempt

- **Found by:** `simulate --seed 1600024308 --count 1` at 4679f77d.
- **Showed as:** A gateway won a conflict with a queue of 258 saves, and had sent none of them 3 minutes later. Another gateway fenced the name every 61 s. The saves stayed pending, so none was lost.
- **Cause,** inferred from the trace and the code: `announce` opens the intent before the entry object is built, and `startIntentRenewal` starts only with the commit. The simulation inlines only 600 bytes,
  so up to 256 saves each upload a pack in turn. That outlasts `FenceDelay`, and the fence restarts the put.
- **With real sizes:** Only 8 MiB are announced, and a save of up to 1 MiB needs no pack. It would take a link on which those 8 MiB need over a minute, which was not tried.
  On real processes without a limit on the link, such queues of small saves were stored, by df049876 too. That release has the same `announce`.
- **Test:** None but the seed.
