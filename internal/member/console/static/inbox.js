// The inbox view: pages of received records, newest first.

import { fetchJson } from "./api.js";
import {
  createElement, createPayloadView, createReceiptButton, createShortHash, decodeBase64, downloadFile, getElement,
  handleClicks, setContent, setEnabled, updateRows,
} from "./dom.js";

/** @import {InboxPage, InboxRecord} from "./api.js" */

const PAGE_LENGTH = 10;

/** The cursors of the pages from the latest to the current one. */
let pageCursors = ["end"];
let olderCursor = "end";

/** @param {() => void} requestRefresh */
export function initializeInbox(requestRefresh) {
  /** @param {string[]} cursors */
  const showPage = (cursors) => {
    pageCursors = [...new Set(["end", ...cursors])];
    requestRefresh();
  };
  handleClicks("inbox-latest", () => showPage([]));
  handleClicks("inbox-newer", () => showPage(pageCursors.slice(0, -1)));
  handleClicks("inbox-older", () => showPage([...pageCursors, olderCursor]));
}

/** @param {string} cursor @param {number} limit @returns {Promise<InboxPage>} */
function fetchPageBefore(cursor, limit) {
  return fetchJson(`inbox?before=${encodeURIComponent(cursor)}&limit=${limit}`);
}

export async function refreshInbox() {
  const cursors = pageCursors;
  const page = await fetchPageBefore(cursors[cursors.length - 1], PAGE_LENGTH);
  if (cursors !== pageCursors) return;
  olderCursor = page.cursor;
  updateRows(getElement("records"), page.records, (record) => record.id, createRecordRow);
  setContent("inbox-empty", "No records yet. New records appear here as they are saved.");
  setEnabled("inbox-latest", cursors.length > 1);
  setEnabled("inbox-newer", cursors.length > 1);
  setEnabled("inbox-older", (await fetchPageBefore(page.cursor, 1)).records.length > 0);
}

/** @param {InboxRecord} record */
function createRecordRow(record) {
  const downloadButton = createElement("button", "download", "Download");
  downloadButton.addEventListener("click", () => downloadFile(`record-${record.id}`, decodeBase64(record.body)));
  const row = createElement("li", "",
    createElement("strong", "", record.author),
    createElement("span", "hint", `height ${record.height}`),
    createShortHash(record.id),
    createElement("div", "toolbar actions", downloadButton, createReceiptButton(record.id)),
    createPayloadView(record.body, "Binary data"));
  if (record.is_author_key_retired) {
    row.append(createElement("p", "alert", "The signing key was retired before this record was saved. Confirm it with its author."));
  }
  return row;
}
