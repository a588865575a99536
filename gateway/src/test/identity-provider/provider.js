// An OpenID provider on loopback, for OidcIT. Its login page accepts any password.
// Usage: node provider.js TLS_DIRECTORY PORT. It prints its issuer, reads the redirect URIs from a line of standard input,
// prints "ready", and then disables the user on each further line.
import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { createInterface } from "node:readline";
import Provider from "oidc-provider";

const ID_TOKEN_LIFETIME_SECONDS = 12;
const GROUPS = { alice: ["staff", "noc"], bob: ["staff"], carol: ["sales"] };

const [tlsDirectory, port] = process.argv.slice(2);
const server = createServer({ key: readFileSync(`${tlsDirectory}/key.pem`), cert: readFileSync(`${tlsDirectory}/cert.pem`) });
await once(server.listen(Number(port), "127.0.0.1"), "listening");
const issuer = `https://127.0.0.1:${server.address().port}`;
console.log(issuer);

const lines = createInterface({ input: process.stdin }).on("close", () => process.exit());
const [redirectUris] = await once(lines, "line");
const disabledUsers = new Set();
lines.on("line", (name) => disabledUsers.add(name));

const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
const provider = new Provider(issuer, {
  clients: ["bulkhead", "other"].map((id) => ({
    client_id: id,
    client_secret: `${id}-secret`,
    grant_types: ["authorization_code", "refresh_token"],
    redirect_uris: redirectUris.split(" "),
  })),
  claims: { openid: ["sub"], groups: ["realm"] },
  conformIdTokenClaims: false,
  cookies: { keys: [randomUUID()] },
  features: { introspection: { enabled: true } },
  findAccount: (context, sub) =>
    disabledUsers.has(sub) ? undefined : { accountId: sub, claims: () => ({ sub, realm: { groups: GROUPS[sub] } }) },
  issueRefreshToken: () => true,
  jwks: { keys: [{ ...key, kid: randomUUID() }] },
  ttl: { IdToken: ID_TOKEN_LIFETIME_SECONDS },
});
// Its pages would otherwise load a font from the internet.
provider.use((context, next) => {
  context.set("Content-Security-Policy", "default-src 'none'");
  return next();
});
server.on("request", provider.callback());
console.log("ready");
