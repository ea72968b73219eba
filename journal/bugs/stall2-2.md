# stall2-2: the search for a cycle of order stalls an office

- **Found by** a model tester, whose SMB fuzzer got no reply to CREATE for over 6 s. A stack dump showed `breakOrderCycle` under the replica's lock.
- **Cause:** It searched the whole backlog once for each required change.
- **Fix:** One search finds all of them (`filterReaching`).
- **Test:** `TestFilterReachingExpandsEachChangeOnce` covers the new search. No test shows the stall itself.
- **Limit:** That one search still runs under the lock.
