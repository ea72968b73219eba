# journal-28: anyone who can connect to a sequencer can test guesses of its secret offline

- **Found by:** A model, from the journal.
- **Symptom:** The certificate that any client gets confirms a correct guess.
- **Cause:** Its key derives from the secret alone. `init` generates 260 random bits, so only a secret that someone has chosen is at risk.
- **Fix:** From format version 6 the secret admits nobody, and a sequencer no longer presents its certificate. See [the keys](../gateway-keys.md).
- **Test:** `feed/secret_can_be_guessed_offline.py`.
- **Attempt, half built and not kept:** the sequencer presented a certificate with a random key, so that the client would prove the secret first. The client's present check then refused it with `the peer's feed secret differs`, in `TestMessagesArriveWhole`. A sequencer must therefore offer the derived key to anyone who claims to be df049876. The client's half was not built.
