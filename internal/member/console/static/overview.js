// The overview's ledger position and latest posts.

import { fetchJson, fetchStatuses, hasPermission } from "./api.js";
import { getElement, setContent } from "./dom.js";
import { formatNumber, formatTime } from "./format.js";
import { RecordRow, refreshStatuses, renderOmissions } from "./record-row.js";

/** @import {LedgerRecord, RecordPage, Status} from "../types" */

const RECENT_POST_COUNT = 5;
/** Without the permission to read the outbox, this list is the only way to cancel a post. */
const TAB_POST_COUNT = 100;
/** How often a list that may be incomplete is requested again. */
const RELOAD_INTERVAL_MS = 3000;
const TAB_POSTS_STORAGE_KEY = "meridian-tab-posts-v1";

/** Newest first. Only the user's own actions add a row, so that none moves unexpectedly. @type {RecordRow[]} */
let rows = [];
let nextLoadTime = 0;

/** @param {RecordRow[]} newRows */
function setRows(newRows) {
  rows = newRows.slice(0, hasPermission("read") ? RECENT_POST_COUNT : TAB_POST_COUNT);
  getElement("submissions").replaceChildren(...rows.map((row) => row.element));
}

/** Returns the posts of this tab, newest first and without their bodies. @returns {LedgerRecord[]} */
function loadTabPosts() {
  return JSON.parse(sessionStorage.getItem(TAB_POSTS_STORAGE_KEY) ?? "[]");
}

export function clearTabPosts() {
  sessionStorage.removeItem(TAB_POSTS_STORAGE_KEY);
  setRows([]);
}

/** @param {LedgerRecord} record */
export function addRecentPost(record) {
  setRows([new RecordRow(record), ...rows.filter((row) => row.id !== record.id)]);
  if (hasPermission("read")) return;
  // Browsers write session storage to disk, so it gets no body.
  const posts = [{ ...record, body: null, file: undefined }, ...loadTabPosts().filter(({ id }) => id !== record.id)];
  sessionStorage.setItem(TAB_POSTS_STORAGE_KEY, JSON.stringify(posts.slice(0, TAB_POST_COUNT)));
}

/** @param {AbortSignal} signal @returns {Promise<Pick<RecordPage, "records" | "omissions">>} */
async function fetchRecentPosts(signal) {
  if (hasPermission("read")) return fetchJson(`outbox?before=end&limit=${RECENT_POST_COUNT}`, { signal });
  const posts = loadTabPosts();
  const statuses = await fetchStatuses(posts.map(({ id }) => id), signal);
  return { records: posts.map((post, index) => ({ ...post, reason: undefined, detail: undefined, progress: undefined, ...statuses[index] })) };
}

export function openOverview() {
  nextLoadTime = 0;
  setRows([]);
  setContent("submissions-warning");
}

/** @param {AbortSignal} signal */
export async function refreshOverview(signal) {
  /** @type {Status} */
  const status = await fetchJson("status?stale=true", { signal });
  setContent("height", String(status.height));
  setContent("ledger-time", status.time ? formatTime(status.time) : "");
  setContent("queued-count", status.queued_count < 0 ? "–" : formatNumber(status.queued_count));
  if (nextLoadTime > 0) await refreshStatuses(rows, signal);
  if (performance.now() < nextLoadTime) return;
  const previousRows = rows;
  const { records, omissions = [] } = await fetchRecentPosts(signal);
  renderOmissions("submissions-warning", omissions);
  // The response may lack a post that was acknowledged meanwhile.
  if (rows !== previousRows) return;
  // A repeated load keeps the rows, which may show an error, unless the node had lacked some posts.
  if (nextLoadTime === 0 || omissions.length === 0) setRows(records.map((record) => rows.find(({ id }) => id === record.id) ?? new RecordRow(record)));
  nextLoadTime = omissions.length > 0 ? performance.now() + RELOAD_INTERVAL_MS : Infinity;
}
