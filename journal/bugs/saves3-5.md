# saves3-5: parallel appends on Linux lose rows

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** Three processes of one machine lost 3 to 6% of their rows. A regression from [clients-4](clients-4.md).
- **Cause:** A second open in place ended handle caching. Without a cached handle, the kernel takes its size from a CREATE reply that another append has overtaken.
- **Fix:** Only an overwrite causes that break ([clients4-6](clients4-6.md)).
- **Tests:** `test/regression/run.py saves3-5`.
- **Costs and limits:** clients-4 remains for writes in place, which is the smaller loss.
- **Remains:** A pause of 100 ms after a write still ends handle caching, and parallel appends can then lose rows. With the machine's load above 100, this script and that of clients4-6 each failed once: the second with 135 zeroed rows of 4,800. They need an idle machine, and no script shows the remainder reliably.
- **Later:** A short append is saved before its reply and keeps handle caching, so no pause ends that (`linux_client/linux_parallel_appends.py`).
