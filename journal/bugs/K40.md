# K40: a stall of the store for over 3 s fails uncached reads (open)

- **Found by:** the model that ran the fault tests.
- **Why it is not fixed:** While it lasts, a stall is an outage, and in an outage an uncached read has to fail within 5 s, its open and close included. Some stall therefore fails a read whatever the threshold. Waiting out the script's 4.5 s would leave half a second for everything else, and break that promise under load.
- **Test:** `short_store_stall_fails_read.py` is an expected failure.
- **Failed attempt:** A reader ignored the detection of an outage until 4.75 s of silence. `TestOutage`, in which a read must fail at once in a known outage, failed, and so did the script, for a cause that was not traced. It was undone.
