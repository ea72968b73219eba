# other-8, other-9: the previous version of a name, after a rename in an outage

- **Found by:** Seed 8000086 of the simulation (other-8), and a model's review of its fix (other-9).
- **other-8:** An uncached file had replaced a cached one, and was renamed in an outage. The simulation reported that the new name showed the replaced file under the other's ACL. That was an error of the check, as in [seeds-3](seeds-3.md).
- **other-9:** The fix for it carried no version of another file to the new name. So a readable file became unreadable when it was renamed in an outage, also after an ordinary save by a delete and a create.
- **Fix:** That fix is undone. The new name serves what the old one served, to those whom both ACLs admit.
- **Test:** Two scenarios "a rename in an outage keeps ..." in `test/scenarios/testdata/fallback.txt`. `TestFallbackOfEarlierFileKeepsItsAccessThroughRename` replaces the scenario that required the error.
