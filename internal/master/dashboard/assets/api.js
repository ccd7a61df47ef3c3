// The token lives in sessionStorage and travels in a header, and a photo ID travels in a request body.
// Neither may appear in a URL, which browser history and proxy logs would keep.
const TOKEN_KEY = "bellstore-token";
const REQUEST_TIMEOUT_MS = 10000;

export class UnauthorizedError extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

// Encoding leaves a valid token unchanged, and makes any other text a legal header value.
export function setToken(text) {
  sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(text.replace(/^\s*bearer\s|\s/gi, "")));
}

async function fetchJSON(path, options = {}) {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {};
  const response = await fetch(path, { ...options, headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.json();
  const { message } = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw [401, 403].includes(response.status) ? new UnauthorizedError(message) : new Error(message);
}

export async function fetchStatus(volumeQuery) {
  const status = await fetchJSON(`api/status?${new URLSearchParams({ volumes: JSON.stringify(volumeQuery) })}`);
  // Go encodes an empty list as null, or omits it.
  for (const key of ["master_statuses", "servers", "volumes", "recovery_steps", "operations", "failed_operations", "tasks", "events", "samples"]) status[key] ??= [];
  for (const server of status.servers) server.directories ??= [];
  status.serversByID = new Map(status.servers.map((server) => [server.id, server]));
  return status;
}

export const fetchLocation = (photoID) => fetchJSON("api/placement", { method: "POST", body: photoID });
