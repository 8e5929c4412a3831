// The inbox, outbox and timeline views. A page is loaded once per navigation: later
// records only add a notice, so that no row moves.

import { appendQuery, fetchJson } from "./api.js";
import { getElement, getTypedElement, handleClicks, handleSubmissions, setContent, setEnabled } from "./dom.js";
import { downloadResponse } from "./download.js";
import { clearError, isBehindError, runAction } from "./errors.js";
import { formatCount } from "./format.js";
import { suggestMemberNames } from "./members.js";
import { RecordRow, refreshStatuses } from "./record-row.js";
import { getRoute, pushRoute } from "./route.js";

/** @import {LedgerRecord, RecordPage} from "../types" */
/** @import {RouteParameters} from "./route.js" */

const PAGE_LENGTH = 10;
/** A search is repeated after this multiple of its duration, which limits the load on the node. */
const SEARCH_DELAY_FACTOR = 10;
const MAX_SEARCH_DELAY_MS = 60_000;

/** @type {Record<string, {title: string, path: string, counterpartyParameter: string, counterpartyLabel: string}>} */
const LISTS = {
  inbox: { title: "Records sealed to you", path: "inbox", counterpartyParameter: "author", counterpartyLabel: "From" },
  outbox: { title: "Your posts", path: "outbox", counterpartyParameter: "to", counterpartyLabel: "To" },
  timeline: { title: "Sent and received, oldest first", path: "records", counterpartyParameter: "counterparty", counterpartyLabel: "From or to" },
};

const form = getTypedElement("search-form", HTMLFormElement);
const fields = [...form.querySelectorAll("input"), ...form.querySelectorAll("select")];

/**
 * @typedef {object} LoadedPage
 * @property {LedgerRecord[]} records oldest first
 * @property {RecordRow[]} rows
 * @property {string} [latestTime] of the newest match on any page, at the time of loading
 * @property {string} [arrivalCursor] of the newest match that has been counted
 * @property {number} arrivalCount matches since the time of loading
 */

/** @type {LoadedPage | undefined} */
let page;
/** The applied filter, which the form's fields may no longer show. @type {RouteParameters} */
let filter = {};
let nextSearchTime = 0;

export function initializeRecords() {
  suggestMemberNames("counterparty");
  handleSubmissions("search-form", () => pushRoute(readFilter()));
  handleClicks("search-clear", () => pushRoute({}));
  handleClicks("records-stale", () => pushRoute({ ...getRoute().parameters, stale: "true" }));
  handleClicks("records-latest", () => pushRoute({ ...filter, before: "end" }));
  handleClicks("records-newer", () => pushRoute({ ...filter, after: page?.records.at(-1)?.cursor }));
  handleClicks("records-older", () => pushRoute({ ...filter, before: page?.records[0].cursor }));
  handleClicks("search-disclosure", () => runAction(getElement("search-disclosure"), getElement("search-error"), downloadDisclosure));
}

/** @returns {RouteParameters} */
function readFilter() {
  const values = fields.filter((field) => !field.closest("label")?.hidden).map((field) => [field.name, field.value.trim()]);
  return { ...Object.fromEntries(values), stale: getRoute().parameters.stale };
}

function hasFilter() {
  return fields.some((field) => filter[field.name]);
}

/** Returns `filter` with its dates as the bounds of UTC days. @returns {RouteParameters} */
function convertFilter() {
  return { ...filter, since: filter.since && `${filter.since}T00:00:00Z`, until: filter.until && `${filter.until}T23:59:59.999999999Z` };
}

/** Excludes the records that arrived after the displayed count. */
function downloadDisclosure() {
  const direction = getRoute().view === "inbox" ? "received" : filter.direction;
  return downloadResponse("disclosure-search.json", appendQuery("disclosure", { ...convertFilter(), direction, until: page?.latestTime }));
}

export function openRecords() {
  const { view, parameters } = getRoute();
  page = undefined;
  nextSearchTime = 0;
  getElement("records-view").dataset.view = view;
  getElement("state-field").hidden = view !== "outbox";
  getElement("direction-field").hidden = view !== "timeline";
  getElement("records-stale").hidden = getElement("disclosure-toolbar").hidden = true;
  for (const field of fields) field.value = parameters[field.name] ?? "";
  filter = readFilter();
  setContent("records-title", LISTS[view].title);
  setContent("counterparty-label", LISTS[view].counterpartyLabel);
  setContent("record-count", "Loading…");
  for (const id of ["records", "arrival-notice", "records-warning"]) setContent(id);
  for (const id of ["records-latest", "records-newer", "records-older"]) setEnabled(id, false);
  clearError(getElement("search-error"));
}

/** @param {AbortSignal} signal */
export async function refreshRecords(signal) {
  if (page) await refreshStatuses(page.rows, signal);
  const startTime = performance.now();
  if (startTime < nextSearchTime) return;
  try {
    await (page?.arrivalCursor ? countArrivals(page, signal) : loadPage(signal));
    if (hasFilter()) nextSearchTime = performance.now() + Math.min((performance.now() - startTime) * SEARCH_DELAY_FACTOR, MAX_SEARCH_DELAY_MS);
    getElement("records-stale").hidden = true;
  } catch (error) {
    if (signal.aborted || page?.arrivalCursor) throw error;
    setContent("record-count", "Not available");
    getElement("records-stale").hidden = !isBehindError(error) || Boolean(filter.stale);
    throw error;
  }
}

/**
 * @param {{after?: string, before?: string, limit?: number, count?: boolean}} position
 * @param {AbortSignal} signal @returns {Promise<RecordPage>}
 */
function fetchPage(position, signal) {
  const { path, counterpartyParameter } = LISTS[getRoute().view];
  const { counterparty, ...parameters } = convertFilter();
  return fetchJson(appendQuery(path, { ...parameters, [counterpartyParameter]: counterparty, ...position }), { signal });
}

/** @param {AbortSignal} signal */
async function loadPage(signal) {
  const { view, parameters } = getRoute();
  const { after, before = after || view === "timeline" ? undefined : "end" } = parameters;
  const requested = await fetchPage({ after, before, limit: PAGE_LENGTH, count: before === "end" }, signal);
  const latest = before === "end" ? requested : await fetchPage({ before: "end", limit: 1, count: true }, signal);
  const records = before ? requested.records.toReversed() : requested.records;
  const count = latest.count ?? 0;
  // The first match can arrive between the search and the count. The next refresh loads it.
  if (records.length === 0 && count > 0 && !after && (before ?? "end") === "end") return;
  const hasOlder = records.length > 0 && count > records.length && (await fetchPage({ before: records[0].cursor, limit: 1 }, signal)).records.length > 0;
  const latestRecord = latest.records.at(0);
  const hasNewer = latestRecord?.cursor !== records.at(-1)?.cursor;
  const rows = (view === "timeline" ? records : records.toReversed()).map((record) => new RecordRow(record));
  page = { records, rows, latestTime: latestRecord?.time, arrivalCursor: latestRecord?.cursor, arrivalCount: 0 };
  getElement("records").replaceChildren(...rows.map((row) => row.element));
  setContent("record-count", formatCount(count, hasFilter() ? "matching record" : "record"));
  setContent("records-warning",
    filter.stale ? "This list has only what the node had verified when it was loaded. Later records may be missing. " : "",
    latest.missed_height ? `The node could not search some blocks, from block ${latest.missed_height}. Their records are missing.` : "");
  setEnabled("records-latest", hasNewer);
  setEnabled("records-newer", hasNewer && records.length > 0);
  setEnabled("records-older", hasOlder);
  getElement("disclosure-toolbar").hidden = view === "outbox" || !hasFilter() || count === 0;
}

/** @param {LoadedPage} loaded @param {AbortSignal} signal */
async function countArrivals(loaded, signal) {
  const { records, cursor } = await fetchPage({ after: loaded.arrivalCursor }, signal);
  loaded.arrivalCursor = cursor;
  if (records.length === 0) return;
  loaded.arrivalCount += records.length;
  setContent("arrival-notice", `${formatCount(loaded.arrivalCount, "new record")}: choose Latest.`);
  setEnabled("records-latest", true);
  setEnabled("records-newer", loaded.records.length > 0);
}
