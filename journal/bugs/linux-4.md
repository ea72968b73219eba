# linux-4: new opens on Linux fail with EIO beside a viewer of an older version (open)

- **Found by:** a tester (a model), with Linux 6.1.
- **Cause:** Once the machine has read a newer version, the viewer's handle fails, and the kernel gives that handle to new opens.
- **Failed attempt:** That of [K26](K26.md). It replaces the viewer's error by bytes of another version.
- **Test:** `linux_client/linux_new_open_fails_beside_viewer.py`, an expected failure.
