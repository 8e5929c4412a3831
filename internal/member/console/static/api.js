// Calls to the member API, and the parts of its JSON types that the console reads.

/**
 * @typedef {{height: number, round: number, first_height: number, queued_count: number}} Status
 * @typedef {{name: string, worker: string, is_connected: boolean, has_standby: boolean, miss_count: number}} Group
 * @typedef {{round: number, upload_bytes: number, download_bytes: number, is_accepted: boolean}} RoundTraffic
 * @typedef {{name: string, round: number, participant_count: number, roster_size: number, is_writable: boolean,
 *   clock_offset_seconds: number, groups: Group[], alarms: {kind: string, message: string}[], traffic: RoundTraffic[]}} Health
 * @typedef {{id: string, state: "queued" | "submitted" | "saved" | "unknown", height: number}} EntryStatus
 * @typedef {{id: string, payload: string}} Entry
 * @typedef {{height: number, round: number, hash: string, previous_hash: string, participant_count: number,
 *   entries: Entry[], certificate: {group: number}[]}} Block
 * @typedef {{id: string, author: string, body: string, height: number, is_author_key_retired: boolean}} InboxRecord
 * @typedef {{records: InboxRecord[], cursor: string}} InboxPage
 */

const TOKEN_STORAGE_KEY = "meridian-token";
const MAX_BATCH_LENGTH = 1000;
const REQUEST_TIMEOUT_MS = 15_000;

/** The node's refusal of a request. After any other error the outcome is unknown. */
export class ApiError extends Error {
  /** @param {number} statusCode @param {string} message */
  constructor(statusCode, message) {
    super(message);
    this.statusCode = statusCode;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY) ?? "";
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token.trim());
}

/**
 * Sends a POST request if `body` is set, and otherwise a GET request.
 * @param {string} path relative to /v1/
 * @param {object} [body]
 */
export async function sendRequest(path, body) {
  if (/[^!-~]/.test(getToken())) throw new ApiError(401, "token is not printable ASCII");
  const response = await fetch(`/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new ApiError(response.status, (await response.json()).error);
  return response;
}

/** @template T @param {string} path @param {object} [body] @returns {Promise<T>} */
export async function fetchJson(path, body) {
  return (await sendRequest(path, body)).json();
}

/** @param {string[]} ids */
export async function fetchStatuses(ids) {
  const statuses = [];
  for (let start = 0; start < ids.length; start += MAX_BATCH_LENGTH) {
    /** @type {{statuses: EntryStatus[]}} */
    const response = await fetchJson("batch/status", { ids: ids.slice(start, start + MAX_BATCH_LENGTH) });
    statuses.push(...response.statuses);
  }
  return statuses;
}

/**
 * Returns the retained blocks of an inclusive range, in ascending order.
 * @param {Status} status @param {number} firstHeight @param {number} lastHeight
 */
export async function fetchBlocks(status, firstHeight, lastHeight) {
  const blocks = [];
  for (let height = Math.max(firstHeight, status.first_height, 1); height <= lastHeight; ) {
    /** @type {{blocks: Block[], next_height: number}} */
    const page = await fetchJson(`blocks?from=${height}&limit=${lastHeight - height + 1}`);
    if (page.blocks.length === 0) break;
    blocks.push(...page.blocks);
    height = page.next_height;
  }
  return blocks;
}

/** @param {unknown} error */
export function describeError(error) {
  if (error instanceof ApiError) return `The node refused the request: ${error.message.replace("items[0]: ", "")}.`;
  return `The node does not answer (${error instanceof Error ? error.message : error}). Check that it is running.`;
}
