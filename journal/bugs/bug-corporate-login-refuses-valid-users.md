# Corporate login refused valid users

**Found by** a model-made tester, on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 401 if the provider's clock was 1 s ahead | Vert.x rejects an `iat` in the future. | A leeway of 60 s. The expiry stays exact. |
| `invalid_client` with a `+` in the secret | Vert.x does not form-encode the Basic header. | The gateway encodes the secret. If the client ID needs encoding too, both go in the body, which has no test. |
| 431 for a user with 150 groups | Headers were limited to 8 KiB. | They may have 32 KiB. |
| 401 for 5 minutes after a new key with the old ID | Only an unknown key ID led to a discovery. | Any failed verification does, at most every 5 s. |
| 401 instead of 503 for a new key while the provider was down | Every failure became 401. | The 503 is passed on. |

**Cost.** An expired token can also cause a discovery, and waits for it.

**Test.** `LoginTest`.
