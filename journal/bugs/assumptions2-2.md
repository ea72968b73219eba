# assumptions2-2: systemd leaves a crashed gateway stopped

- **Found by:** a tester (a model).
- **Showed as:** after SIGABRT or a panic the unit stayed failed.
- **Cause:** the Go runtime exits with code 2, which the unit listed in `RestartPreventExitStatus`.
- **Fix:** the units no longer list it. Cost: an invalid configuration is retried, and logged, every 2 s.
- **Test:** `administration/crashed_gateway_is_not_restarted.py`.
