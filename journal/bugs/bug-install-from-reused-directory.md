# `certificate install` refused a directory that had been used before

- **Found by** a model tester, on real processes.
- **Symptom:** a rotation of one key, signed into the original `signed/`, failed with "admin-east has no outstanding signing request".
- **Cause:** each certificate in the directory had to answer an outstanding request, also those that were installed long ago.
- **Fix:** a certificate that is no later than the installed one is skipped. A later one without a request is still an error, since `revoke-superseded`
  would revoke the installed one. So is a directory that answers nothing.
- **Test:** `DeploymentTest.installSkipsEarlierCertificatesInTheSignedDirectory`.
