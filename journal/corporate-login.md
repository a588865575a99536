# Corporate login

Operators had only bearer tokens, and so no second factor. Gateways share nothing but the parent, and a client may fail over between them.

| What a login yields | Verdict |
| --- | --- |
| A session cookie, with Vert.x's `OAuth2AuthHandler` | Not built. The session would exist on one gateway, and a cookie brings request forgery. |
| A stored token | Not built. Names are never reused and there are at most 10,000, and a user whom the provider disables would keep access. |
| **The provider's ID token, as the bearer token** | Chosen. Every gateway verifies it alone. The console renews it, so a disabled user loses access within one lifetime. |

Vert.x has no device flow, and a redirect to loopback fails on a jump host. So `bulkhead login` keeps the PKCE verifier, and the console shows the code to paste.

Reading the source of Vert.x 5.2 showed three defaults to avoid. A token that fails verification is sent to the provider's introspection or userinfo endpoint, whose answer is accepted
for any client. `aud` and `exp` are checked only if present. And I could not see a refresh of the keys drop a withdrawn one, so the gateway builds a new client every 5 minutes.

I missed a fourth, which a model-made check found: a token with the audiences `other` and `bulkhead`, issued to `other`, was accepted. The gateway now checks `azp`.

The tests use the npm package `oidc-provider` 8.8.1 in a real browser. No other provider was tried.
