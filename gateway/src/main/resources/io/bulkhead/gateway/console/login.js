import { callApi, getJson, LOGIN_PATH, startSession, storeLogin } from "./api.js";

const ATTEMPT_KEY = "bulkhead-login-attempt";

/** The state of a login that `bulkhead login` began. That command has the verifier, so only it can use the code. */
const TERMINAL_STATE = "terminal";

const getRedirectUri = () => `${location.origin}/`;
const encodeBase64Url = (bytes) =>
  btoa(String.fromCharCode(...bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const createSecret = () => encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));

export const hasIdentityProvider = async () => Boolean((await getJson(LOGIN_PATH)).authorization_url);

/** Leaves for the identity provider, with the authorization code flow and PKCE. */
export async function beginLogin() {
  const attempt = { state: createSecret(), verifier: createSecret() };
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier));
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  const { authorization_url: url } = await getJson(LOGIN_PATH, {
    redirect_uri: getRedirectUri(),
    state: attempt.state,
    code_challenge: encodeBase64Url(new Uint8Array(digest)),
  });
  location.assign(url);
}

/** Returns the `caller` or the `terminalCode` of the provider's redirect, and neither if the page was opened otherwise. */
export async function finishLogin() {
  const { code, state, error } = Object.fromEntries(new URLSearchParams(location.search));
  if (!code && !error) {
    return {};
  }
  history.replaceState(null, "", location.pathname);
  if (state === TERMINAL_STATE && code) {
    return { terminalCode: code };
  }
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_KEY));
  sessionStorage.removeItem(ATTEMPT_KEY);
  if (!attempt || state !== attempt.state) {
    throw new Error("This tab has not begun that login.");
  }
  if (error) {
    throw new Error(`The identity provider has refused the login: ${error}`);
  }
  const login = await callApi("POST", LOGIN_PATH, { code, code_verifier: attempt.verifier, redirect_uri: getRedirectUri() });
  const caller = await startSession(login.token);
  storeLogin(login);
  return { caller };
}
