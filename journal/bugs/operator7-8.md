# operator7-8: a closed office's gateway accepts saves

- **Found by:** a tester (a model).
- **Showed as:** a retired gateway that was started with revoked credentials acknowledged a save that nobody stored or reported.
- **Cause:** refused credentials count as an outage, and it could not read its retirement.
- **Fix:** closing the share leaves a file in the state directory. While that exists, a start at which the store refuses the credentials keeps the share closed. Cost: such a start waits up to 3 s in an outage. A gateway that was retired without `drain --disconnect` is not covered.
- **Test:** `administration/closed_office_accepts_saves.py`.
- **Expected failure for what remains:** `administration/withdrawn_credentials_accept_saves.py`. A retired gateway that was not drained with `--disconnect` starts with refused credentials, and acknowledges a save.
- **No fix is possible for that:** `TestGatewayThatRestartsWhileAccessIsDeniedServesItsState` demands that a gateway accepts saves after a start at which the store sends the same `InvalidAccessKeyId`. Only the bucket knows of the retirement.
