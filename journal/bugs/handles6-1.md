# handles6-1: an outage of 18 s ends the connection of an idle client whose file a colleague needs

- **Found by:** a tester (a model). The second fix of [clients4-7](clients4-7.md) causes it; df049876 keeps the connection.
- **Shows as:** the connection ends although the client is reachable again, and its unflushed write is not saved under the name.
- **Cause:** An idle connection gets one keep-alive probe in 15 s. Two lost probes are therefore a silence of 45 s, which `provesUnreachable` accepts.
- **Test:** `open_files/short_network_outage_ends_contested_handle.py`.
- **Fix:** That second fix is undone, at the cost of clients4-7.
