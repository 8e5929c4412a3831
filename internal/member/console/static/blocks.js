// The blocks view: pages of verified blocks, newest first. The route parameter "height" selects and
// expands the first row, and "top" only selects it. Without either, the list follows new blocks.

import { appendQuery, fetchJson } from "./api.js";
import { createBodyView } from "./body.js";
import { createElement, getElement, getTypedElement, handleClicks, handleSubmissions, setContent, setEnabled, updateRows } from "./dom.js";
import { createActionButton, createErrorOutput, createReceiptButton } from "./download.js";
import { formatCount, formatTime } from "./format.js";
import { getRoute, pushRoute } from "./route.js";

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
      if (!getRequestedHeight()) history.replaceState(null, "", appendQuery("#blocks", { top: getTopHeight() }));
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
    if (requestedHeight !== getRequestedHeight()) return;
    blocks = fetched;
    updateRows(list, blocks.toReversed(), (block) => String(block.height), createBlockRow);
    if (getRoute().parameters.height) list.querySelector("details")?.setAttribute("open", "");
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

/** @param {Block} block */
function createBlockRow(block) {
  const details = createElement("details", "block", createElement("summary", "",
    createElement("strong", "", `Block ${block.height}`),
    createElement("span", "", formatTime(block.time)),
    createElement("span", block.entries.length > 0 ? "readable" : "hint", formatCount(block.entries.length, "readable entry", "readable entries")),
    createElement("span", "hint", `${block.entry_count - block.entries.length} sealed or decoy`)));
  details.addEventListener("toggle", () => details.append(createHeaderList(block), ...createEntryList(block)), { once: true });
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

/** @param {Block} block */
function createEntryList(block) {
  const entryList = createElement("ul", "rows", ...block.entries.map(createEntryRow));
  if (block.entry_count === block.entries.length) return [entryList];
  const errorOutput = createErrorOutput();
  const toolbar = createElement("p", "toolbar", createElement("span", "hint", "Sealed entries and decoys look alike, and are hidden."));
  toolbar.append(createActionButton("Show", "Lists every entry of the block.", errorOutput, async () => {
    /** @type {Block} */
    const { entries } = await fetchJson(`blocks/${block.height}`);
    entryList.replaceChildren(...entries.map(createEntryRow));
    toolbar.remove();
  }));
  return [entryList, toolbar, errorOutput];
}

/** @param {Entry} entry */
function createEntryRow(entry) {
  const errorOutput = createErrorOutput();
  return createElement("li", "toolbar", createElement("code", "", entry.id), createReceiptButton(entry.id, errorOutput), createBodyView(entry.payload), errorOutput);
}
