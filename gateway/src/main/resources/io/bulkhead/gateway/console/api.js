const TOKEN_KEY = "bulkhead-token";
const CALLER_KEY = "bulkhead-caller";
const SIGN_OUT_REASON_KEY = "bulkhead-sign-out-reason";
const TIMEOUT_MS = 15000;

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

/** Returns to the sign-in form, which shows `reason`. */
export function endSession(reason) {
  // The requests in flight fail too, and must not replace the reason.
  if (getStoredCaller()) {
    sessionStorage.clear();
    sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
    location.reload();
  }
}

export async function callApi(method, path, body, headers = {}) {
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
  const content = response.status === 204 ? null : await response.json();
  if (!response.ok) {
    throw new ApiError(content);
  }
  return content;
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
export function getJson(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return callApi("GET", `${path}?${query}`);
}
