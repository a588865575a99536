# An expired token completes a change

**Found by** a model-made tester, who sent a request's head before the token's expiry and its body 12 s after.

**Symptom.** The change was made. One such request created a new administrator's token.

**Cause.** The gateway checked the token when the head arrived. The parent checks a change only for a revocation.

**Fix.** `ApiRouter` checks the token again once the body is complete.

**Test.** `AccessApiTest.rejectsChangeWhoseTokenExpiresBeforeItsBodyArrives`.
