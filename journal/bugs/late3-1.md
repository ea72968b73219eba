# late3-1: the handover for a damaged save dropped saves that were intact at the primary

- **Found by:** a model tester of the fix of [journal-37](journal-37.md), which caused it.
- **Symptom:** With one save damaged at the primary and four others at the standby, those four were lost, with reports.
- **Cause:** The primary handed over at once, and its copy was replaced.
- **Fix:** It first stores its other saves, until only damaged ones remain or its backlog has not shrunk for a minute.
- **Cost:** The damaged save is stored that much later.
- **Remains:** A save that is still pending then, and is damaged at the standby, is lost with a report.
- **Test:** `pairs/damage_handover_drops_intact_saves.py`, whose first form the tester saw fail without the fix. It now checks all 24 saves, and runs no `drain`, which the handover interrupts.
- **Second fix:** There is no handover: the primary [reads the damaged blocks from its peer](journal-37.md#second-fix-no-handover). A save survives if each block is intact at one member.
