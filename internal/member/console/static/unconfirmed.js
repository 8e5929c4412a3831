// The idempotency keys of posts that the node may have queued without acknowledging them.
// They are in local storage, which all tabs share, and in durable storage, which survives a crash.
// No content is stored.

import { ApiError, estimateNodeTime, getNodeTime } from "./api.js";
import { createElement, createNotice, getElement, updateRows } from "./dom.js";
import { runTransaction } from "./durable-storage.js";
import { formatTime } from "./format.js";

const STORAGE_KEY_PREFIX = "meridian-unconfirmed-v1:";
/** The item of durable storage that distinguishes it from one that the browser has evicted. */
const DATABASE_ID_KEY = "meridian-database-id-v1";

/** @typedef {{idempotency_key: string, first_submission_time: string}} RequestIdentity */
/**
 * first_submission_time is only a lower bound of postTime. Earlier releases stored no optional field.
 * @typedef {RequestIdentity & {postTime?: string, description?: string, databaseId?: string}} UnconfirmedPost
 */

/**
 * The posts for which this tab got no answer. Another tab's repetition removes them only from local storage.
 * @type {Map<string, UnconfirmedPost>}
 */
const unansweredPosts = new Map();
/** The idempotency keys that the node has acknowledged to another tab. @type {Set<string>} */
const keysConfirmedElsewhere = new Set();
const confirmationChannel = new BroadcastChannel("meridian-confirmations-v1");

/**
 * Repeats the writes and removals that local storage has lost in a crash.
 * @returns {Promise<string | undefined>} the value of DATABASE_ID_KEY
 */
async function recoverPosts() {
  // Read first: another tab's later post can be missing from the transaction's result.
  const localItems = Object.entries(localStorage).filter(([key]) => key.startsWith(STORAGE_KEY_PREFIX));
  const durableItems = new Map((await runTransaction("readonly", (store) => store.getAll())).map(({ key, value }) => [key, value]));
  const databaseId = durableItems.get(DATABASE_ID_KEY);
  durableItems.delete(DATABASE_ID_KEY);
  for (const [key, value] of localItems) {
    if (databaseId && !durableItems.has(key) && JSON.parse(value).databaseId === databaseId) localStorage.removeItem(key);
  }
  for (const [key, value] of durableItems) localStorage.setItem(key, value);
  return databaseId;
}

function generateRandomId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @param {unknown} cause @returns {never} */
function throwStorageError(cause) {
  throw new Error("The browser could not store the key that prevents a duplicate. Nothing was sent: free disk space, or let this site store data.", { cause });
}

export async function initializeUnconfirmed() {
  addEventListener("storage", renderUnconfirmed);
  confirmationChannel.addEventListener("message", ({ data }) => {
    keysConfirmedElsewhere.add(data);
    renderUnconfirmed();
  });
  await recoverPosts().catch(() => {}); // sendIdempotently repeats it, and reports its error.
  renderUnconfirmed();
}

/**
 * Uses 32-bit FNV-1a, because crypto.subtle is absent on a remote origin without TLS. A collision
 * loses nothing: the node refuses a known idempotency key with other content.
 * @param {Uint8Array} bytes
 */
export function computeChecksum(bytes) {
  let hash = 0x811c9dc5;
  for (let index = 0; index < bytes.length; index++) hash = Math.imul(hash ^ bytes[index], 0x01000193);
  return hash >>> 0;
}

/** @param {object} content */
function computeStorageKey(content) {
  return STORAGE_KEY_PREFIX + computeChecksum(new TextEncoder().encode(JSON.stringify(content)));
}

/** @param {string} storageKey @returns {UnconfirmedPost | null} */
function loadPost(storageKey) {
  return JSON.parse(localStorage.getItem(storageKey) ?? "null") ?? unansweredPosts.get(storageKey) ?? null;
}

/** @param {string} storageKey */
async function removePost(storageKey) {
  await runTransaction("readwrite", (store) => store.delete(storageKey)).catch(() => {}); // At worst, its notice returns.
  localStorage.removeItem(storageKey);
  unansweredPosts.delete(storageKey);
}

/**
 * Passes the same identity to `sendRequest` for equal `content`, until a call succeeds.
 * @template T
 * @param {object} content @param {string} description its size and readers
 * @param {(identity: RequestIdentity, postTime: string) => Promise<T>} sendRequest
 * @returns {Promise<{response: T, firstSubmissionTime?: string}>} the time is set for a repetition
 */
export async function sendIdempotently(content, description, sendRequest) {
  const storageKey = computeStorageKey(content);
  const databaseId = (await recoverPosts().catch(throwStorageError)) ?? generateRandomId();
  const previous = loadPost(storageKey);
  const post = previous ?? {
    idempotency_key: generateRandomId(),
    first_submission_time: getNodeTime().toISOString(),
    postTime: estimateNodeTime().toISOString(),
    description,
  };
  const postTime = post.postTime ?? post.first_submission_time;
  const value = JSON.stringify({ ...post, databaseId });
  await runTransaction("readwrite", (store) => {
    store.put({ key: DATABASE_ID_KEY, value: databaseId });
    return store.put({ key: storageKey, value });
  }).catch(throwStorageError);
  localStorage.setItem(storageKey, value);
  unansweredPosts.set(storageKey, post);
  try {
    const response = await sendRequest({ idempotency_key: post.idempotency_key, first_submission_time: post.first_submission_time }, postTime);
    await removePost(storageKey);
    confirmationChannel.postMessage(post.idempotency_key);
    return { response, firstSubmissionTime: previous ? postTime : undefined };
  } catch (error) {
    // The refusal of a repetition says nothing about the first request.
    if (!previous && error instanceof ApiError && error.statusCode < 500) await removePost(storageKey);
    throw error;
  } finally {
    renderUnconfirmed();
  }
}

function renderUnconfirmed() {
  const storageKeys = [...new Set([...Object.keys(localStorage), ...unansweredPosts.keys()])].filter((key) => key.startsWith(STORAGE_KEY_PREFIX)).sort();
  updateRows(getElement("unconfirmed"), storageKeys, (key) => `${key} ${isConfirmedElsewhere(key)}`, createUnconfirmedNotice);
}

/** @param {string} storageKey */
function isConfirmedElsewhere(storageKey) {
  return keysConfirmedElsewhere.has(loadPost(storageKey)?.idempotency_key ?? "");
}

/** @param {string} storageKey */
function createUnconfirmedNotice(storageKey) {
  const post = loadPost(storageKey);
  const time = post?.postTime ?? post?.first_submission_time;
  const [severity, outcome, advice] = isConfirmedElsewhere(storageKey)
    ? /** @type {const} */ (["good", "was confirmed in another tab", "Posting it again here adds no copy."])
    : /** @type {const} */ (["warning", "is not confirmed", "Choose the same readers and post the same content again: it is saved only once."]);
  const notice = createNotice(severity, `Your post${time ? ` of ${formatTime(time)}` : ""} ${outcome}.`,
    `${post?.description ? `It had ${post.description}. ` : ""}${advice} After you dismiss this notice, the same content counts as a new record.`);
  const button = Object.assign(createElement("button", "", "Dismiss"), { type: "button" });
  button.addEventListener("click", async () => {
    await removePost(storageKey);
    renderUnconfirmed();
  });
  notice.append(button);
  return notice;
}
