# pairs-13: a replaced primary took the floating address back

- **Found by** the model tester of pairs.
- **Cause:** It announced the address every 500 ms, also before it had heard of its successor.
- **Fix:** A primary that reaches neither its peer nor the store makes only its first six announcements. It still answers ARP requests.
- **Test:** `test/regression/pairs/reconnected_primary_takes_address.py`.
