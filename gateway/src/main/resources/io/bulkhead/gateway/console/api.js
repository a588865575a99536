export const LOGIN_PATH = "/login";

const TOKEN_KEY = "bulkhead-token";
const CALLER_KEY = "bulkhead-caller";
const SIGN_OUT_REASON_KEY = "bulkhead-sign-out-reason";
const RENEWAL_KEY = "bulkhead-renewal";
const TIMEOUT_MS = 15000;
const RENEWAL_INTERVAL_MS = 1000;

/** An error response. `field` names the rejected input, if any. */
export class ApiError extends Error {
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
    this.field = problem.field;
  }
}

// Session storage is private to the tab and ends with it. No cookie is used, so no other site can forge a request.
export const getStoredCaller = () => JSON.parse(sessionStorage.getItem(CALLER_KEY));
export const getSignOutReason = () => sessionStorage.getItem(SIGN_OUT_REASON_KEY) ?? "";

/** Checks `token`, and stores it with its holder, so that a reload needs no answer from the gateway. */
export async function startSession(token) {
  if (!/^[!-~]+$/.test(token)) {
    throw new Error("A token has only printable ASCII characters. Remove any quotes and spaces.");
  }
  const caller = await callApi("GET", "/v1/caller", undefined, { Authorization: `Bearer ${token}` });
  sessionStorage.setItem(TOKEN_KEY, token);
  sessionStorage.setItem(CALLER_KEY, JSON.stringify(caller));
  return caller;
}

/** Stores the response to a corporate login, which is renewed at half of its lifetime. */
export function storeLogin({ token, expires_in_seconds: lifetimeSeconds, refresh_token: refreshToken }, previousRefreshToken) {
  const renewal = { refreshToken: refreshToken ?? previousRefreshToken, timeMs: Date.now() + 500 * lifetimeSeconds };
  sessionStorage.setItem(TOKEN_KEY, token);
  sessionStorage.setItem(RENEWAL_KEY, JSON.stringify(renewal));
}

let pendingRenewal = null;

/** A failure changes nothing: the present token works until it expires, and its 401 then ends the session. */
function renewLogin() {
  const { refreshToken, timeMs } = JSON.parse(sessionStorage.getItem(RENEWAL_KEY)) ?? {};
  if (refreshToken && Date.now() >= timeMs) {
    pendingRenewal ??= callApi("POST", LOGIN_PATH, { refresh_token: refreshToken })
      .then((login) => getStoredCaller() && storeLogin(login, refreshToken))
      .catch((failure) => [401, 403].includes(failure.status) && sessionStorage.removeItem(RENEWAL_KEY))
      .finally(() => setTimeout(() => (pendingRenewal = null), RENEWAL_INTERVAL_MS));
  }
  return pendingRenewal;
}

/** Returns to the sign-in form, which shows `reason`. */
export function endSession(reason) {
  // The requests in flight fail too, and must not replace the reason.
  if (getStoredCaller()) {
    sessionStorage.clear();
    sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
    location.reload();
  }
}

async function sendRequest(method, path, body, headers = {}) {
  if (path !== LOGIN_PATH) {
    await renewLogin();
  }
  const response = await fetch(path, {
    method,
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      "Content-Type": "application/json",
      ...headers,
    },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (!response.ok) {
    throw new ApiError(await response.json());
  }
  return response;
}

export async function callApi(method, path, body, headers) {
  const response = await sendRequest(method, path, body, headers);
  return response.status === 204 ? null : response.json();
}

/** Returns the element of a listing that has `id`, or throws 404. */
export function requireById(elements, id) {
  const element = elements.find((candidate) => candidate.id === id);
  if (!element) {
    throw new ApiError({ status: 404, detail: `${id} is not in the network` });
  }
  return element;
}

/** Omits empty parameters. */
const addQuery = (path, parameters) => `${path}?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;

export const getJson = (path, parameters = {}) => callApi("GET", addQuery(path, parameters));

/** A plain link would send no token. */
export async function downloadFile(path, parameters) {
  const response = await sendRequest("GET", addQuery(path, parameters));
  const url = URL.createObjectURL(await response.blob());
  Object.assign(document.createElement("a"), { href: url, download: path.split("/").at(-1) }).click();
  URL.revokeObjectURL(url);
}
