// The overview's ledger position and latest posts.

import { fetchJson, hasPermission } from "./api.js";
import { getElement, setContent } from "./dom.js";
import { formatTime } from "./format.js";
import { RecordRow, refreshStatuses } from "./record-row.js";

/** @import {LedgerRecord, RecordPage, Status} from "../types" */

const RECENT_POST_COUNT = 5;

/** Newest first. Only the user's own actions add a row, so that none moves unexpectedly. @type {RecordRow[]} */
let rows = [];
let isLoaded = false;

/** @param {RecordRow[]} newRows */
function setRows(newRows) {
  rows = newRows.slice(0, RECENT_POST_COUNT);
  getElement("submissions").replaceChildren(...rows.map((row) => row.element));
}

/** @param {LedgerRecord} record */
export function addRecentPost(record) {
  setRows([new RecordRow(record), ...rows.filter((row) => row.id !== record.id)]);
}

export function openOverview() {
  isLoaded = false;
  if (hasPermission("read")) setRows([]);
}

/** @param {AbortSignal} signal */
export async function refreshOverview(signal) {
  /** @type {Status} */
  const status = await fetchJson("status?stale=true", { signal });
  setContent("height", String(status.height));
  setContent("ledger-time", status.time ? formatTime(status.time) : "");
  setContent("queued-count", status.queued_count < 0 ? "–" : status.queued_count.toLocaleString("en"));
  if (isLoaded || !hasPermission("read")) return refreshStatuses(rows, signal);
  const previousRows = rows;
  /** @type {RecordPage} */
  const { records } = await fetchJson(`outbox?before=end&limit=${RECENT_POST_COUNT}`, { signal });
  // The response may lack a post that was acknowledged meanwhile.
  if (rows !== previousRows) return;
  setRows(records.map((record) => new RecordRow(record)));
  isLoaded = true;
}
