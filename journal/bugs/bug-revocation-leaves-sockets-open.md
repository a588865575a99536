# A revocation left OpenFlow sockets open and silent

- **Found by** a model-made tester, who tried to break the fix of [superseded certificates](bug-superseded-certificates.md).
- **Symptom:** after the switches' previous certificate was revoked, a domain could not program its software switches for up to 20 s. With Open vSwitch, the followers' connections stayed dead for 12 to 15 s.
- **Cause:** the revocation closed the TLS engine, which tells neither its channel nor the peer. Only a protocol with heartbeats noticed soon.
- **Fix:** every Netty context of a process records its handlers' channels, and the revocation closes those too.
- **Cost:** none.
- **Test:** `CredentialsTest.revocationClosesAnIdleSocket`.
