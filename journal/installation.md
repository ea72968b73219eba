# Following the manual as a new user

Problem: the packages had only been unpacked and their units checked statically. The deployment guide was followed in a
Debian 12 guest under QEMU, with systemd 252 and MinIO on its loopback interface, and with wrong input on the host.

| Step | Result |
|---|---|
| `apt install`, `init`, `enable --now` of the gateway, sequencer and timer, `doctor`, a save on port 445 | Worked, with all of the units' restrictions |
| SIGKILL, reboot, upgrade, `rebuild-index` as root | The gateway came back with its files |
| An unknown key | Exit code 2, and no restart loop |
| Removal | Stops the units and keeps the state directory |
| `gc --dry-run` as root, then the timer's service | **Failed.** Root had created `work` in the state directory, and systemd repairs ownership only if the top directory's is wrong. The service now has `/var/cache/sitefs-gc` |
| The tarball "to unpack over `/usr`" | It has a top directory, and `adduser` is Debian's. The guide now gives the commands |
| `join` with the site name of `--from` | Accepted, which gave two gateways one name. Now refused |
| A restart with refused credentials | The gateway exited; see [assumptions.md](assumptions.md) |
| 28 ways of saving the configuration file | 24 gave the same result. CR-only line endings, a Markdown fence, a no-break space after a key and an empty file are refused, each with its position or key |

Dropping root's privileges in the bucket commands was the alternative for the collector. It was not built, because `export` has to
write wherever root names. No test starts the units: the guest takes about six minutes under emulation.
