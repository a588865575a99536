# Revoking superseded certificates missed the switches, and deposed leaders

- **Found by** model-made testers and a model-made review.
- **Symptoms:** after `certificate rotate` and `revoke-superseded`, a replica's previous key still controlled its Open vSwitch. The command raised
  12 to 21 alarms and deposed the parent's leader. `certificate rotate` without names issued a valid certificate to a revoked process.
- **Causes:** only `revoke` replaced the authority that the switches trust, since a switch that lacked the new one would have been locked out. Connections kept the
  certificates of their handshake, so the revocation ended all of them at once.
- **Fix:**
  - Every revocation of a replica replaces that authority, and so does a carrier's `certificate install`. The previous authority first certifies its successor, so a switch
    that has not been updated still accepts the replicas.
  - A process with a new certificate repeats the TLS handshake on each open socket (`TlsRenewal`), and Raft opens a new connection before it closes the previous one.
  - A leader does not hand over for 4 s after it has loaded a revocation list. It had lost its switches up to 2 s before its followers did.
  - `rotate` skips a revoked process unless it is named.
- **Rejected:** signing a challenge with the new key inside the old session, which a holder of both old keys could relay. Opening new connections under the controllers,
  since each layer above takes the end of a connection for a fault.
- **What remains:** Open vSwitch cannot renew a session, so it reconnects for about a second if its own certificate is revoked, and the alarms say so.
- **Cost:** each connection pauses for two round trips at a rotation. Two new frames in each of the two protocols. `openflow-cert.pem` holds a chain.
- **Tests:** `CredentialsTest.connectionSurvivesTheRevocationOfSupersededCertificates`, `ReplicaTest.newCertificateOfEitherSideRenewsAConnectionWithinTheTerm`,
  `OvsAuthorityIT`, `DeploymentTest.revokingSupersededCertificatesShutsTheirKeysOutOfTheSwitches` and `CertificateCommandTest`.
