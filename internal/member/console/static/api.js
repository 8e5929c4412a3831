// Tokens, and requests to the member API.

/** @import {EntryStatus, Health, Permission} from "../types" */

const TOKEN_STORAGE_KEY = "meridian-tokens";
const REQUEST_TIMEOUT_MS = 60_000;
const HEALTH_TIMEOUT_MS = 10_000;

/** @type {Map<string, string[]>} */
const permissionsByToken = new Map();
let nodeTime = new Date();
/** The node's clock minus the browser's, at the latest response. */
let clockOffsetMs = 0;

/** An error response of the node. */
export class ApiError extends Error {
  /** @param {number} statusCode @param {string} message */
  constructor(statusCode, message) {
    super(message);
    this.statusCode = statusCode;
  }
}

/** A request without a complete response from the node. Its outcome is unknown. */
export class ConnectionError extends Error {}

/** @returns {string[]} */
export function getTokens() {
  return JSON.parse(sessionStorage.getItem(TOKEN_STORAGE_KEY) ?? "[]");
}

/** @param {string[]} tokens */
export function setTokens(tokens) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, JSON.stringify(tokens.map((token) => token.trim()).filter(Boolean)));
}

/** @param {Permission} permission */
function findToken(permission) {
  return getTokens().find((token) => permissionsByToken.get(token)?.includes(permission));
}

/** @param {Permission} permission */
export function hasPermission(permission) {
  return findToken(permission) !== undefined;
}

/** Reports whether the token for posts also reads, as the full token does. */
export function hasFullToken() {
  return permissionsByToken.get(findToken("post") ?? "")?.includes("read") ?? false;
}

/** Returns the Date header of the latest response, which is never ahead of the node's clock. */
export function getNodeTime() {
  return nodeTime;
}

/** Returns the node's present time, also if it has not answered for a while. */
export function estimateNodeTime() {
  return new Date(Date.now() + clockOffsetMs);
}

/**
 * @typedef {object} RequestOptions
 * @property {string} [method] defaults to POST if `body` is set, and otherwise to GET
 * @property {object} [body] a Blob, or a value to encode as JSON
 * @property {Record<string, string>} [headers]
 * @property {number} [expectedSize] that of a successful response which is not JSON
 * @property {Permission} [permission] selects the token; defaults to "read"
 * @property {string} [token] overrides `permission`
 * @property {AbortSignal} [signal]
 * @property {number} [timeoutMs]
 */

/**
 * Returns the headers, the whole body and its JSON value. Throws an ApiError, a ConnectionError, or the reason of `signal`.
 * @param {string} path relative to /v1/
 * @param {RequestOptions} options
 */
export async function fetchResponse(path, { body, headers, expectedSize, method = body ? "POST" : "GET", permission = "read", token, signal, timeoutMs = REQUEST_TIMEOUT_MS }) {
  token ??= findToken(permission) ?? getTokens()[0];
  if (/[^!-~]/.test(token)) throw new ApiError(401, "token is not printable ASCII");
  let refusal;
  try {
    const response = await fetch(`v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": body instanceof Blob ? "application/octet-stream" : "application/json", ...headers },
      body: body instanceof Blob ? body : body && JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.any([AbortSignal.timeout(timeoutMs), ...(signal ? [signal] : [])]),
    });
    // The node sets this header on every response, and a proxy sets it on none of its own.
    if (!response.headers.has("Cross-Origin-Resource-Policy")) throw new Error(`status ${response.status} is not from the node`);
    nodeTime = new Date(response.headers.get("Date") ?? Date.now());
    clockOffsetMs = nodeTime.getTime() - Date.now();
    // A response that a proxy has cut short is not JSON.
    const content = await response.blob();
    const value = response.ok && expectedSize ? undefined : JSON.parse(await content.text());
    if (response.ok && expectedSize && content.size !== expectedSize) throw new Error(`the response has ${content.size} bytes, expected ${expectedSize}`);
    if (response.ok) return { headers: response.headers, content, value };
    refusal = new ApiError(response.status, value.error);
  } catch (cause) {
    signal?.throwIfAborted();
    throw new ConnectionError(`${method} ${path} has no complete response`, { cause });
  }
  throw refusal;
}

/** @template T @param {string} path @param {RequestOptions} [options] @returns {Promise<T>} */
export async function fetchJson(path, options = {}) {
  const { value } = await fetchResponse(path, options);
  options.signal?.throwIfAborted();
  return value;
}

/** Returns the node's health, and updates the permissions of every token. */
export async function fetchHealth() {
  const responses = await Promise.all(getTokens().map(async (token) => {
    /** @type {Health} */
    const health = await fetchJson("health", { token, timeoutMs: HEALTH_TIMEOUT_MS });
    permissionsByToken.set(token, health.permissions);
    return health;
  }));
  return responses.find((health) => health.permissions.includes("read")) ?? responses[0];
}

/** @param {string[]} ids @param {AbortSignal} [signal] */
export async function fetchStatuses(ids, signal) {
  if (ids.length === 0) return [];
  /** @type {{statuses: EntryStatus[]}} */
  const { statuses } = await fetchJson("batch/status", { body: { ids }, signal });
  return statuses;
}

/**
 * Appends the nonempty parameters to `path` as a query.
 * @param {string} path @param {Record<string, string | number | boolean | undefined>} parameters
 */
export function appendQuery(path, parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value).map(([name, value]) => [name, String(value)]));
  return query.size > 0 ? `${path}?${query}` : path;
}
