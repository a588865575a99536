const TOKEN_KEY = "bulkhead-token";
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
export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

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

/** Omits empty parameters. */
export function getJson(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return callApi("GET", `${path}?${query}`);
}
