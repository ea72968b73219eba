# K66: untested paths (narrowed)

- **Found by** the developers' own notes. No fault was seen.
- **The fallback of a delta** has `TestDeltaWithAnUnusableBaseIsSentWhole`.
- **The floating-address drop-in:** The gateways of `test/interop/pairs` had every capability. They now have only those that the unit and the drop-in grant.
- **Still untested:** The unit's filters of address families and system calls, which need systemd. The note did not name the earlier fixes that lack a test.
