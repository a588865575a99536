# The console's details stayed for 15 s behind a hung connection

**Found by** a model-made tester, in a browser.

**Symptom.** The banner appeared after 3 s, but the selected flow kept "Forwarding yes" for 15 s.

**Cause.** Only a failed request replaced the details, and a request times out after 15 s.

**Fix.** The details show `unknown` after 3 s, until the response arrives. It has no cost.

**Test.** `ConsoleIT.withdrawsDetailsUntilLateResponseArrives`.
