// The blocks view: pages of verified blocks, newest first.

import { fetchBlocks } from "./api.js";
import {
  createElement, createPayloadView, createReceiptButton, createShortHash, formatCount, getElement, getTypedElement,
  handleClicks, handleSubmissions, setContent, setEnabled, updateRows,
} from "./dom.js";

/** @import {Block, Entry, Status} from "./api.js" */

const PAGE_LENGTH = 12;

const list = getElement("block-list");
const heightInput = getTypedElement("block-height", HTMLInputElement);

/** The requested first row. With the height Infinity, the list follows new blocks. */
let selection = { height: Infinity, shouldExpand: false };
let displayedHeight = 0;

/** @param {() => void} requestRefresh */
export function initializeBlocks(requestRefresh) {
  /** @param {number} height */
  const showPage = (height, shouldExpand = false) => {
    selection = { height, shouldExpand };
    requestRefresh();
  };
  handleClicks("blocks-latest", () => showPage(Infinity));
  handleClicks("blocks-newer", () => showPage(displayedHeight + PAGE_LENGTH));
  handleClicks("blocks-older", () => showPage(displayedHeight - PAGE_LENGTH));
  handleSubmissions("height-form", () => showPage(heightInput.valueAsNumber, true));
  // New blocks would move the row that is being read.
  for (const type of ["focusin", "pointerdown"]) list.addEventListener(type, () => showPage(displayedHeight));
}

/** @param {Status} status */
export async function refreshBlocks(status) {
  const requested = selection;
  const firstHeight = Math.max(status.first_height, 1);
  const height = Math.min(Math.max(requested.height, firstHeight), status.height);
  if (height !== displayedHeight) {
    const blocks = await fetchBlocks(status, height - PAGE_LENGTH + 1, height);
    if (requested !== selection) return;
    updateRows(list, blocks.reverse(), (block) => String(block.height), createBlockRow);
    displayedHeight = height;
  }
  if (requested.shouldExpand) list.querySelector("details")?.setAttribute("open", "");
  const isFollowing = requested.height === Infinity;
  if (!isFollowing) selection = { height, shouldExpand: false };
  heightInput.min = String(firstHeight);
  heightInput.max = String(status.height);
  setContent("blocks-mode", `${isFollowing ? "Following new blocks" : "Paused"}. This node has heights ${firstHeight} to ${status.height}.`);
  setEnabled("blocks-latest", !isFollowing);
  setEnabled("blocks-newer", height < status.height);
  setEnabled("blocks-older", height - PAGE_LENGTH >= firstHeight);
}

/** @param {Block} block */
function createBlockRow(block) {
  const details = createElement("details", "block", createElement("summary", "",
    createElement("strong", "", `Block ${block.height}`),
    createElement("span", block.entries.length > 0 ? "" : "hint", formatCount(block.entries.length, "entry", "entries")),
    createElement("span", "hint", formatCount(block.participant_count, "participant", "participants")),
    createElement("span", "hint", `round ${block.round}`),
    createShortHash(block.hash)));
  details.addEventListener("toggle", () => {
    details.append(createHeaderList(block), createElement("ul", "rows", ...block.entries.map(createEntryRow)));
  }, { once: true });
  return createElement("li", "", details);
}

/** @param {Block} block */
function createHeaderList(block) {
  const groupCount = new Set(block.certificate.map(({ group }) => group)).size;
  const fields = {
    "Hash": createElement("code", "", block.hash),
    "Previous hash": createElement("code", "", block.previous_hash),
    "Certificate": `${block.certificate.length} signatures from ${groupCount} groups`,
    "Round": `${block.round}, with ${block.participant_count} participants`,
  };
  return createElement("dl", "", ...Object.entries(fields).flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
}

/** @param {Entry} entry */
function createEntryRow(entry) {
  return createElement("li", "", createElement("code", "", entry.id), createReceiptButton(entry.id), createPayloadView(entry.payload, "Sealed or binary data"));
}
