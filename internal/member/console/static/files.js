// Files that are posted as a document or as a salted hash, and their display.

import { appendQuery, fetchJson, fetchResponse } from "./api.js";
import { createElement, createNotice } from "./dom.js";
import { downloadFile, TRANSFER_TIMEOUT_MS } from "./download.js";
import { formatCount, formatDuration } from "./format.js";

/** @import {EntryStatus, LedgerRecord, Progress} from "../types" */

export const MAX_DOCUMENT_SIZE = 16 << 20;
/** A browser hashes a file in one piece. */
export const MAX_HASHED_SIZE = 1 << 30;

const KIND_LABELS = { document: "Document", file_hash: "Salted hash of the file", share: "Shared records" };
const HEADER_NAMES = {
  idempotency_key: "Idempotency-Key", first_submission_time: "First-Submission-Time", ordering_key: "Ordering-Key",
  subject: "Record-Subject", hands_to: "Record-Hands-To", acknowledges: "Record-Acknowledges", corrects: "Record-Corrects",
};

/** Returns the node's estimate as a sentence. @param {number} size */
export async function describeTransferTime(size) {
  /** @type {{seconds: number}} */
  const { seconds } = await fetchJson(appendQuery("documents/estimate", { size }), { permission: "post" });
  return `Sending it takes about ${formatDuration(seconds)} unless it compresses, and later posts can arrive before it. The node continues if you close this page.`;
}

/**
 * @param {"document" | "file_hash"} kind @param {string} name @param {ArrayBuffer} content @param {string[]} to
 * @param {Partial<Record<keyof HEADER_NAMES, string>>} values
 * @returns {Promise<EntryStatus>}
 */
export async function postFile(kind, name, content, to, values) {
  /** @type {Record<string, string>} */
  const headers = {};
  for (const [key, headerName] of Object.entries(HEADER_NAMES)) {
    const value = values[/** @type {keyof HEADER_NAMES} */ (key)];
    // A header has one byte for each character.
    if (value) headers[headerName] = String.fromCharCode(...new TextEncoder().encode(value));
  }
  const body = kind === "document" ? new Blob([content]) : { size: content.byteLength, sha256: await computeDigest(content) };
  return fetchJson(appendQuery(kind === "document" ? "documents" : "file-hashes", { to: to.join(","), name }), { permission: "post", headers, body, timeoutMs: TRANSFER_TIMEOUT_MS });
}

/** @param {ArrayBuffer} content */
async function computeDigest(content) {
  return Array.from(new Uint8Array(await crypto.subtle.digest("SHA-256", content)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** @param {LedgerRecord} record a saved document */
export async function downloadDocument({ id, file }) {
  const { content } = await fetchResponse(`records/${id}/content`, { timeoutMs: TRANSFER_TIMEOUT_MS, expectedSize: file?.size });
  downloadFile(file?.name ?? id, content);
}

/** @param {LedgerRecord} record @returns {HTMLElement[]} */
export function createFileViews({ kind = "document", file, is_incomplete: isIncomplete }) {
  if (!file) return [];
  const details = [file.media_type, formatCount(file.size, "byte")].filter(Boolean).join(", ");
  const view = createElement("p", "file", `${KIND_LABELS[kind]}: `, createElement("bdi", "", file.name), createElement("span", "hint", ` ${details}`));
  if (!isIncomplete) return [view];
  return [view, kind === "share"
    ? createNotice("bad", "Some shared records are missing.", "They have not arrived, or are not proved.")
    : createNotice("bad", "The document has not arrived whole.", "Ask its sender to send it again.")];
}

/** @param {Progress} progress @returns {(Node | string)[]} */
export function describeProgress({ saved_size: savedSize, size, remaining_seconds: remainingSeconds }) {
  const bar = Object.assign(createElement("progress", ""), { max: size, value: savedSize, ariaLabel: "Saved part of the document" });
  return [bar, ` about ${formatDuration(remainingSeconds)} left`];
}
