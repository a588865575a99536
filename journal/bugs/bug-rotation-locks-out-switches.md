# A rotation locked out a domain's switches

- **Found by** a model-made tester.
- **Symptom:** Open vSwitch 3.1 received `key.pem` 2 s before `cert.pem`. After `revoke-superseded`, its domain could not be programmed any more.
- **Cause:** it loads the pair only when both files have changed, and forgets a change of the key that came alone. So it kept the certificate that was then revoked.
  It does remember the change of the certificate.
- **Fix:** `revoke-superseded` rewrites the switches' `key.pem`, with one more line end so that any copy by content takes it. That completes the missed reload.
- **Rejected:** one file for both, since existing switches are configured with two.
- **Cost:** one more file to copy.
- **Test:** `DeploymentTest.revokingSupersededCertificatesShutsTheirKeysOutOfTheSwitches`.
