// The inbox, outbox and timeline views. A page is loaded once per history entry: later
// records only add a notice, so that no row moves.

import { appendQuery, fetchJson, fetchResponse, hasFullToken } from "./api.js";
import { getElement, handleClicks, handleSubmissions, setContent, setEnabled } from "./dom.js";
import { downloadResponse } from "./download.js";
import { clearError, isBehindError, isNodeBehind, runAction } from "./errors.js";
import { formatCount, formatNumber } from "./format.js";
import { fetchCustody, renderCustody } from "./links.js";
import { suggestMemberNames } from "./members.js";
import { countArrivals, countShownMatches, loadPage } from "./record-page.js";
import { RecordRow, refreshStatuses, renderOmissions } from "./record-row.js";
import { getRoute, pushRoute } from "./route.js";
import { convertDates, fillSearchForm, hasCondition, isShownInForm, readFilter } from "./search-form.js";
import { hideSenderToolbar, initializeSenderToolbar, showSenderToolbar } from "./senders.js";
import { initializeShareForm, withdrawShare } from "./share.js";
import { getViewState, updateViewState } from "./view-state.js";

/** @import {LoadedPage, PageFetcher} from "./record-page.js" */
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

/** @type {LoadedPage | undefined} */
let page;
/** @type {RecordRow[]} */
let rows = [];
/** The applied filter, which the form's fields may no longer show. @type {RouteParameters} */
let filter = {};
let nextSearchTime = 0;
/** The number of matches that a disclosure would hold. */
let disclosableCount = 0;
let disclosureController = new AbortController();

export function initializeRecords() {
  suggestMemberNames("counterparty");
  handleSubmissions("search-form", () => pushRoute(readFilter()));
  getElement("search-form").addEventListener("input", () => {
    withdrawShare();
    renderDisclosureToolbar();
  });
  initializeShareForm(() => (page?.anchor && isShownInForm(filter) ? { ...getDisclosureQuery(page.anchor.latestCursor), stale: allowsStale() } : undefined));
  initializeSenderToolbar(() => pushRoute(filter));
  handleClicks("search-clear", () => pushRoute({}));
  handleClicks("records-stale", () => pushRoute({ ...getRoute().parameters, stale: "true" }));
  handleClicks("records-latest", () => pushRoute({ ...filter, stale: allowsStale(), before: "end" }));
  handleClicks("records-newer", () => pushRoute({ ...filter, stale: allowsStale(), after: page?.records.at(-1)?.cursor }));
  handleClicks("records-older", () => pushRoute({ ...filter, stale: allowsStale(), before: page?.records[0].cursor }));
  handleClicks("search-disclosure", () => runAction(getElement("search-disclosure"), getElement("search-error"), downloadDisclosure));
}

/** The user's consent to an outdated answer ends when the node has caught up. */
function allowsStale() {
  return isNodeBehind() ? getRoute().parameters.stale : undefined;
}

/** A disclosure is offered only while the form, the list and the file have the same filter. */
function renderDisclosureToolbar() {
  const matchCount = page?.matchCount ?? 0;
  getElement("disclosure-toolbar").hidden = !page || disclosableCount === 0;
  getElement("share-form").hidden = !page || disclosableCount === 0 || !hasFullToken();
  const matches = formatCount(matchCount, "match", "matches");
  const contents = disclosableCount < matchCount ? `${formatNumber(disclosableCount)} of the ${matches}. The others, such as public posts, have no such proof` : matches;
  setEnabled("search-disclosure", isShownInForm(filter));
  setContent("disclosure-hint", isShownInForm(filter)
    ? `One file that proves author, time and content of ${contents}. Whoever gets it can read the records.`
    : "The filter has changed. Choose Search first, to see which records the file would reveal.");
}

/** Excludes the records that arrived after the displayed count. @param {string} latestCursor */
function getDisclosureQuery(latestCursor) {
  return { ...convertDates(filter), direction: getRoute().view === "inbox" ? "received" : filter.direction, through: latestCursor };
}

/** @param {LoadedPage} loaded @param {AbortSignal} signal @returns {Promise<number>} */
async function countDisclosableMatches({ matchCount, anchor }, signal) {
  if (getRoute().view === "outbox" || !hasCondition(filter) || !anchor) return 0;
  const query = getDisclosureQuery(anchor.latestCursor);
  if (query.direction === "received" || filter.counterparty) return matchCount; // No public post matches.
  // The node has just caught up for the page.
  return (await fetchJson(appendQuery("disclosure/count", { ...query, stale: true }), { signal })).record_count;
}

async function downloadDisclosure() {
  // Not every change of a field causes an input event.
  renderDisclosureToolbar();
  if (!isShownInForm(filter) || !page?.anchor) return;
  const { matchCount, anchor: { latestCursor } } = page;
  const { signal } = disclosureController = new AbortController();
  const fetchPage = createPageFetcher(signal);
  await downloadResponse("disclosure-search", appendQuery("disclosure", { ...getDisclosureQuery(latestCursor), stale: allowsStale() }), async (file) => {
    if (file.record_count <= disclosableCount && (await countShownMatches(fetchPage, latestCursor)).matchCount === matchCount) return;
    discardPage();
    throw new Error("No file was saved, because the matches have changed since this list was shown. Check the new list first.");
  }, signal);
}

/** Makes the next refresh load the list anew. */
function discardPage() {
  page = undefined;
  nextSearchTime = 0;
  updateViewState({ anchor: undefined });
  withdrawShare();
  renderDisclosureToolbar();
}

/**
 * Counts new records and, in a list that may be incomplete, those that the node has recovered.
 * @param {PageFetcher} fetchPage @param {LoadedPage} shown @param {string} latestCursor
 */
async function updatePage(fetchPage, shown, latestCursor) {
  renderArrivals((await countArrivals(fetchPage, latestCursor))?.arrivalCount ?? 0);
  if (shown.omissions.length === 0) return;
  const { matchCount, omissions } = await countShownMatches(fetchPage, latestCursor);
  if (matchCount > shown.matchCount) return discardPage();
  if (JSON.stringify(omissions) === JSON.stringify(shown.omissions)) return;
  shown.omissions = omissions;
  renderPosition(shown);
  renderOmissions("records-warning", omissions);
}

export function openRecords() {
  const { view } = getRoute();
  disclosureController.abort(new Error("No file was saved, because you left the list before its disclosure arrived."));
  page = undefined;
  rows = [];
  withdrawShare();
  hideSenderToolbar();
  nextSearchTime = 0;
  getElement("records-view").dataset.view = view;
  getElement("records-stale").hidden = true;
  fillSearchForm();
  filter = readFilter();
  renderDisclosureToolbar();
  renderCustody();
  setContent("records-title", LISTS[view].title);
  setContent("counterparty-label", LISTS[view].counterpartyLabel);
  setContent("record-count", "Loading…");
  for (const id of ["records", "page-position", "arrival-notice", "records-warning"]) setContent(id);
  for (const id of ["records-latest", "records-newer", "records-older"]) setEnabled(id, false);
  clearError(getElement("search-error"));
}

/** @param {AbortSignal} signal */
export async function refreshRecords(signal) {
  await refreshStatuses(rows, signal);
  const startTime = performance.now();
  if (startTime < nextSearchTime) return;
  try {
    let waitMs = 0;
    const fetchPage = createPageFetcher(signal, (durationMs) => { waitMs += durationMs; });
    if (page?.anchor) await updatePage(fetchPage, page, page.anchor.latestCursor);
    if (!page?.anchor) await showPage(fetchPage, signal);
    nextSearchTime = performance.now() + Math.min((performance.now() - startTime - waitMs) * SEARCH_DELAY_FACTOR, MAX_SEARCH_DELAY_MS);
    getElement("records-stale").hidden = true;
  } catch (error) {
    if (signal.aborted || page?.anchor) throw error;
    setContent("record-count", "Not available");
    getElement("records-stale").hidden = !isBehindError(error) || Boolean(allowsStale());
    throw error;
  }
}

/**
 * @param {AbortSignal} [signal]
 * @param {(durationMs: number) => void} [addWait] gets each wait of the node for later blocks
 * @returns {PageFetcher}
 */
function createPageFetcher(signal, addWait) {
  const { path, counterpartyParameter } = LISTS[getRoute().view];
  const { counterparty, ...parameters } = convertDates(filter);
  return async (query) => {
    const { headers, value } = await fetchResponse(appendQuery(path, { ...parameters, [counterpartyParameter]: counterparty, stale: allowsStale(), ...query }), { signal });
    signal?.throwIfAborted();
    for (const [, durationMs] of (headers.get("Server-Timing") ?? "").matchAll(/wait;dur=(\d+)/g)) addWait?.(Number(durationMs));
    return value;
  };
}

/** @param {PageFetcher} fetchPage @param {AbortSignal} signal */
async function showPage(fetchPage, signal) {
  const { view, parameters } = getRoute();
  const { after, before = after || view === "timeline" ? undefined : "end" } = parameters;
  const { anchor } = getViewState();
  const restored = anchor && await loadPage(fetchPage, anchor);
  // The records of an anchor can leave the list, such as that of queued posts.
  const loaded = restored?.records.length ? restored : await loadPage(fetchPage, { after, before, limit: PAGE_LENGTH });
  disclosableCount = await countDisclosableMatches(loaded, signal);
  renderCustody(await fetchCustody(view === "timeline" && loaded.matchCount > 0 ? filter.query : "", convertDates(filter).until, signal), filter.until);
  await showSenderToolbar(view === "inbox" ? filter.counterparty : undefined, signal);
  page = loaded;
  if (page.records.length > 0) updateViewState({ anchor: page.anchor });
  rows = (view === "timeline" ? page.records : page.records.toReversed()).map((record) => new RecordRow(record, view !== "outbox"));
  getElement("records").replaceChildren(...rows.map((row) => row.element));
  renderPosition(page);
  renderArrivals(page.arrivalCount);
  renderDisclosureToolbar();
  renderOmissions("records-warning", page.omissions);
}

/** @param {LoadedPage} loaded */
function renderPosition({ records, matchCount, olderCount, omissions }) {
  const newerCount = Math.max(matchCount - olderCount - records.length, 0);
  const precedingCount = getRoute().view === "timeline" ? olderCount : newerCount;
  const isPartial = records.length > 0 && records.length < matchCount;
  setContent("record-count", formatCount(matchCount, hasCondition(filter) ? "matching record" : "record"), omissions.length > 0 ? " found" : "");
  setContent("page-position", isPartial ? `, showing ${formatNumber(precedingCount + 1)} to ${formatNumber(precedingCount + records.length)}` : "");
  setEnabled("records-latest", records.length > 0 ? newerCount > 0 : matchCount > 0);
  setEnabled("records-newer", records.length > 0 && newerCount > 0);
  setEnabled("records-older", records.length > 0 && olderCount > 0);
}

/** @param {number} arrivalCount */
function renderArrivals(arrivalCount) {
  setContent("arrival-notice", arrivalCount > 0 ? `${formatCount(arrivalCount, "new record")}: choose Latest.` : "");
  if (arrivalCount === 0) return;
  setEnabled("records-latest", true);
  setEnabled("records-newer", rows.length > 0);
}
