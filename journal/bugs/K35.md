# K35: a primary without the store, or with a full disk, kept the role

- **Found by** the models that built pairs, who listed it as not built.
- **Cause:** The election compared only journals.
- **Fix:** It hands over to a standby that has what it lacks (`isStandbyPreferred`), unless its share is closed. Without that exception the handover reopened a drained share (pairs1-7).
- **Test:** `TestPrimaryHandsOverToAHealthierStandby` and `TestClosedShareIsNotHandedOver`.
- **Cost:** The handover disconnects clients for a moment.
