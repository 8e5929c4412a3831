// The blocks view: pages of verified blocks, newest first. The route parameter "height" selects and
// expands the first row, and "top" only selects it. Without either, the list follows new blocks.

import { appendQuery, fetchJson } from "./api.js";
import { createBodyView } from "./body.js";
import { createElement, getElement, getTypedElement, handleClicks, handleSubmissions, setContent, setEnabled, updateRows } from "./dom.js";
import { createActionButton, createErrorOutput, createReceiptButton } from "./download.js";
import { formatCount, formatTime } from "./format.js";
import { getRoute, pushRoute } from "./route.js";
import { getViewState, updateViewState } from "./view-state.js";

/** @import {Block, Entry, Status} from "../types" */

const PAGE_LENGTH = 12;

const list = getElement("block-list");
const heightInput = getTypedElement("block-height", HTMLInputElement);

/** The displayed blocks, in ascending order. @type {Block[]} */
let blocks = [];
let verifiedHeight = 0;

function getTopHeight() {
  return blocks.at(-1)?.height ?? 0;
}

function getRequestedHeight() {
  const { height, top } = getRoute().parameters;
  return height || top;
}

export function initializeBlocks() {
  handleClicks("blocks-latest", () => pushRoute({}));
  handleClicks("blocks-newer", () => pushRoute({ top: String(Math.min(getTopHeight() + PAGE_LENGTH, verifiedHeight)) }));
  handleClicks("blocks-older", () => pushRoute({ top: String(getTopHeight() - PAGE_LENGTH) }));
  handleSubmissions("height-form", () => pushRoute({ height: String(heightInput.valueAsNumber) }));
  // New blocks would move the row that is being read.
  for (const type of ["focusin", "pointerdown"]) {
    list.addEventListener(type, () => {
      if (!getRequestedHeight()) history.replaceState(history.state, "", appendQuery("#blocks", { top: getTopHeight() }));
    });
  }
}

export function openBlocks() {
  blocks = [];
  list.replaceChildren();
  heightInput.value = getRoute().parameters.height?.match(/^\d+$/)?.[0] ?? "";
  setContent("blocks-mode", "Loading…");
  setContent("blocks-error");
  for (const id of ["blocks-newer", "blocks-older"]) setEnabled(id, false);
}

/** @param {AbortSignal} signal */
export async function refreshBlocks(signal) {
  /** @type {Status} */
  const status = await fetchJson("status?stale=true", { signal });
  const requestedHeight = getRequestedHeight();
  const firstHeight = Math.max(status.first_height, 1);
  const height = requestedHeight ? Number(requestedHeight) : Math.max(status.height, firstHeight);
  verifiedHeight = status.height;
  const range = status.height < firstHeight ? "no blocks yet" : `blocks ${firstHeight} to ${status.height}`;
  setContent("blocks-mode", `${requestedHeight ? "Not following" : "Following"}. This node has ${range}.`);
  setEnabled("blocks-latest", Boolean(requestedHeight));
  if (height !== getTopHeight()) {
    const absence = describeAbsence(height, status);
    setContent("blocks-error", absence);
    if (absence) return;
    const fetched = await fetchBlocks(Math.max(height - PAGE_LENGTH + 1, firstHeight), height, signal);
    const entryLists = await Promise.all(fetched.map((block) => getDetailLevel(block.height) === "all" ? fetchAllEntries(block.height, signal) : block.entries));
    if (requestedHeight !== getRequestedHeight()) return;
    blocks = fetched;
    updateRows(list, blocks.toReversed(), (block) => String(block.height), (block) => createBlockRow(block, entryLists[blocks.indexOf(block)]));
  }
  setEnabled("blocks-newer", height < status.height);
  setEnabled("blocks-older", height - PAGE_LENGTH >= firstHeight);
}

/** Returns "" if the node has the block at `height`. @param {number} height @param {Status} status */
function describeAbsence(height, status) {
  if (!Number.isInteger(height) || height < 1) return "A block's height is a whole number, from 1.";
  if (height < status.first_height) return `This node does not keep block ${height}: it is too old. Your own records stay in the inbox and the outbox.`;
  if (height <= status.height) return "";
  return status.is_caught_up ? `Block ${height} does not exist yet.` : `The node has not caught up with the ledger, and does not have block ${height} yet.`;
}

/**
 * Returns the blocks of an inclusive range, without decoys and sealed entries. It reuses the displayed ones.
 * @param {number} firstHeight @param {number} lastHeight @param {AbortSignal} signal
 */
async function fetchBlocks(firstHeight, lastHeight, signal) {
  const startIndex = blocks.findIndex((block) => block.height === firstHeight);
  const result = startIndex < 0 ? [] : blocks.slice(startIndex).filter((block) => block.height <= lastHeight);
  while (firstHeight + result.length <= lastHeight) {
    const from = firstHeight + result.length;
    /** @type {{blocks: Block[]}} */
    const page = await fetchJson(appendQuery("blocks", { from, limit: lastHeight - from + 1, readable: true }), { signal });
    if (page.blocks.length === 0) break;
    result.push(...page.blocks);
  }
  return result;
}

/** @param {number} height @param {AbortSignal} [signal] */
async function fetchAllEntries(height, signal) {
  /** @type {Block} */
  const { entries } = await fetchJson(`blocks/${height}`, { signal });
  return entries;
}

/** @param {number} height */
function getDetailLevel(height) {
  return getViewState().blockDetails?.[height] ?? (Number(getRoute().parameters.height) === height ? "readable" : "closed");
}

/** @param {number} height @param {ReturnType<typeof getDetailLevel>} level */
function setDetailLevel(height, level) {
  updateViewState({ blockDetails: { ...getViewState().blockDetails, [height]: level } });
}

/** @param {Block} block @param {Entry[]} entries shown if the row starts open */
function createBlockRow(block, entries) {
  const details = createElement("details", "block", createElement("summary", "",
    createElement("strong", "", `Block ${block.height}`),
    createElement("span", "", formatTime(block.time)),
    createElement("span", block.entries.length > 0 ? "readable" : "hint", formatCount(block.entries.length, "readable entry", "readable entries")),
    createElement("span", "hint", `${block.entry_count - block.entries.length} sealed or decoy`)));
  const summary = details.children[0];
  details.open = getDetailLevel(block.height) !== "closed";
  if (details.open) details.append(createHeaderList(block), ...createEntryList(block, entries));
  // The click precedes the change of details.open.
  summary.addEventListener("click", () => {
    setDetailLevel(block.height, details.open ? "closed" : "readable");
    while (summary.nextSibling) summary.nextSibling.remove();
    if (!details.open) details.append(createHeaderList(block), ...createEntryList(block, block.entries));
  });
  return createElement("li", "", details);
}

/** @param {Block} block */
function createHeaderList(block) {
  const groupCount = new Set(block.certificate.map(({ group }) => group)).size;
  const fields = {
    "Hash": createElement("code", "", block.hash),
    "Previous hash": createElement("code", "", block.previous_hash),
    "Certificate": `${block.certificate.length} signatures from ${groupCount} groups`,
    "Round": `${block.round}, with ${formatCount(block.participant_count, "participant")}; table ${block.table}`,
  };
  return createElement("dl", "", ...Object.entries(fields).flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
}

/** @param {Block} block @param {Entry[]} entries */
function createEntryList(block, entries) {
  const entryList = createElement("ul", "rows", ...entries.map(createEntryRow));
  if (block.entry_count === entries.length) return [entryList];
  const errorOutput = createErrorOutput();
  const toolbar = createElement("p", "toolbar", createElement("span", "hint", "Sealed entries and decoys look alike, and are hidden."));
  toolbar.append(createActionButton("Show", "Lists every entry of the block.", errorOutput, async () => {
    const allEntries = await fetchAllEntries(block.height);
    if (!entryList.isConnected) return;
    setDetailLevel(block.height, "all");
    entryList.replaceChildren(...allEntries.map(createEntryRow));
    toolbar.remove();
  }));
  return [entryList, toolbar, errorOutput];
}

/** @param {Entry} entry */
function createEntryRow(entry) {
  const errorOutput = createErrorOutput();
  return createElement("li", "toolbar", createElement("code", "", entry.id), createReceiptButton(entry.id, errorOutput), ...createBodyView(entry.payload), errorOutput);
}
