// Downloads, and the buttons of a row.

import { fetchResponse } from "./api.js";
import { createElement } from "./dom.js";
import { runAction } from "./errors.js";
import { formatOmissions } from "./format.js";

export const TRANSFER_TIMEOUT_MS = 600_000;
const DOWNLOAD_URL_LIFETIME_MS = 60_000;

/** @param {string} fileName @param {BlobPart} content */
export function downloadFile(fileName, content) {
  const url = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
  Object.assign(createElement("a", ""), { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), DOWNLOAD_URL_LIFETIME_MS);
}

/**
 * Saves a JSON response. If the node reports omissions, the file's name says so, and an error follows.
 * @param {string} baseName @param {string} path
 * @param {(value: {record_count: number}) => Promise<void>} [checkValue] prevents the saving by throwing
 * @param {AbortSignal} [signal]
 */
export async function downloadResponse(baseName, path, checkValue, signal) {
  const { headers, content, value } = await fetchResponse(path, { timeoutMs: TRANSFER_TIMEOUT_MS, signal });
  await checkValue?.(value);
  signal?.throwIfAborted();
  const omissions = formatOmissions(JSON.parse(headers.get("Meridian-Omissions") ?? "[]"));
  downloadFile(`${baseName}${omissions ? "-incomplete" : ""}.json`, content);
  if (omissions) throw new Error(`The file is valid, but may be incomplete. ${omissions}`);
}

export function createErrorOutput() {
  return Object.assign(createElement("p", "alert bad"), { role: "alert" });
}

/** @param {string} label @param {string} title @param {HTMLElement} errorOutput @param {() => Promise<unknown>} action */
export function createActionButton(label, title, errorOutput, action) {
  const button = Object.assign(createElement("button", label.toLowerCase(), label), { title });
  button.addEventListener("click", () => runAction(button, errorOutput, action));
  return button;
}

/** @param {string} id @param {HTMLElement} errorOutput */
export function createReceiptButton(id, errorOutput) {
  return createActionButton("Receipt", "Proves when this was saved. It reveals neither the author nor sealed content.", errorOutput,
    () => downloadResponse(`receipt-${id}`, `entries/${id}/receipt`));
}
