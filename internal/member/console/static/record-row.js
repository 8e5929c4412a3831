// The row of one sent or received record.

import { appendQuery, fetchJson, fetchStatuses, hasPermission } from "./api.js";
import { createBodyView } from "./body.js";
import { createBadge, createElement, createNotice, setContent } from "./dom.js";
import { createActionButton, createErrorOutput, createReceiptButton, downloadFile, downloadResponse } from "./download.js";
import { clearError } from "./errors.js";
import { createFileViews, describeProgress, downloadDocument } from "./files.js";
import { formatOmissions, formatSentence, formatTime } from "./format.js";
import { createLinkViews } from "./links.js";
import { convertToBytes } from "./text.js";

/** @import {EntryStatus, LedgerRecord, Omission} from "../types" */

/** The event of the window that asks for a post with a link to the record in its detail. */
export const LINK_EVENT = "meridian-link";

const STATE_BADGES = /** @type {const} */ ({
  queued: ["warning", "Queued"],
  submitted: ["neutral", "Submitted"],
  saved: ["good", "Saved"],
  cancelled: ["neutral", "Cancelled"],
  failed: ["bad", "Failed"],
  unverifiable: ["bad", "Unverifiable"],
  unknown: ["bad", "Unknown"],
});

/** Why a submission is pending. @type {Record<string, string | undefined>} */
const REASON_TEXTS = {
  backlog: "Waiting behind your earlier posts.",
  cancelling: "Cancellation pending. It is not sent again.",
  follower: "Another machine of this member sends it.",
  held: "Held briefly after a disruption, to hide who posts.",
  in_flight: "Sent, and waiting for its block.",
  missing_key: "Waiting until the node's operator confirms its key file.",
  next_round: "Leaves in the next round.",
  not_active: "Waiting until your membership is active.",
  ordering_key: "Waiting for an earlier post, to keep the order.",
  paused: "Rounds are paused, or the node is disconnected.",
  scanning: "Checking that it was not saved before.",
  starting: "Waiting until the node has started.",
  storing: "Being written to the node's disk.",
  transferring: "Its content is being sent.",
};

/** @param {EntryStatus} status */
function isPending({ state }) {
  return state === "queued" || state === "submitted";
}

/** @param {EntryStatus} status @returns {(Node | string)[]} */
function describeStatus({ state, reason = "", detail = "", height, time, progress }) {
  if (state === "cancelled") return ["It will never be saved."];
  if (state === "unknown") return ["It is no longer in the node's outbox."];
  if (state === "failed") return [`It will never be saved. ${formatSentence(detail)}`];
  if (state === "unverifiable") return [`It may have been saved, so it is not sent again: ask its readers. ${formatSentence(detail)}`];
  if (progress && ["transferring", "in_flight", "next_round"].includes(reason)) return describeProgress(progress);
  if (state !== "saved") return [REASON_TEXTS[reason] ?? formatSentence(detail)];
  const link = Object.assign(createElement("a", "", `block ${height}`), { href: appendQuery("#blocks", { height }) });
  return [time ? `${formatTime(time)}, ` : "", hasPermission("read") ? link : link.text];
}

/** @param {LedgerRecord} record */
function describeParties(record) {
  if (record.direction === "received") return `From ${record.author}${record.shared_by ? `, shared by ${record.shared_by}` : ""}`;
  if (record.public) return "Published to every member";
  return record.to?.length ? `To ${record.to.join(", ")}` : "Sent, recipients not stored";
}

/** A row keeps its elements and their positions when its status changes. */
export class RecordRow {
  #statusLine = createElement("p", "status");
  #savedRecordButtons;
  #cancelButton;
  #errorOutput = createErrorOutput();
  #isCancellationRequested = false;
  isPending = true;
  /** An unverifiable post is not pending, but the node can still find its outcome. */
  isFinal = false;

  /** @param {LedgerRecord} record @param {boolean} offersLink adds the button that acknowledges or corrects it */
  constructor(record, offersLink = false) {
    const { id, body } = record;
    const errorOutput = this.#errorOutput;
    const hasContent = Boolean(record.file) && record.kind !== "file_hash";
    const downloadButton = createActionButton("Download", "Saves the exact content as a file.", errorOutput,
      async () => (hasContent ? downloadDocument(record) : downloadFile(`record-${id}`, convertToBytes(atob(body ?? "")))));
    downloadButton.hidden = record.file ? !hasContent || Boolean(record.is_incomplete) || !hasPermission("read") : !body;
    this.#savedRecordButtons = hasContent ? [downloadButton] : [];
    if (hasPermission("read") && !record.shared_by) this.#savedRecordButtons.push(createReceiptButton(id, errorOutput));
    if (hasPermission("read") && !record.public) {
      this.#savedRecordButtons.push(createActionButton("Disclosure", "Proves author, time and content. Whoever gets the file can read the record.", errorOutput,
        () => downloadResponse(`disclosure-${id}`, `records/${id}/disclosure`)));
    }
    if (offersLink && hasPermission("post") && !record.public && record.kind !== "share") {
      const [label, title] = record.direction === "received" ? ["Acknowledge", "Starts a post that acknowledges this record."] : ["Correct", "Starts a post that replaces or retracts this record."];
      this.#savedRecordButtons.push(createActionButton(label, title, errorOutput, async () => dispatchEvent(new CustomEvent(LINK_EVENT, { detail: record }))));
    }
    this.#cancelButton = createActionButton("Cancel", "Withdraws this post, unless it may already be saved.", errorOutput, () => this.#cancelPost());
    this.#cancelButton.hidden = !hasPermission("post") || !isPending(record);
    this.id = id;
    this.element = createElement("li", "record",
      createElement("p", "toolbar",
        createElement("strong", "", describeParties(record)),
        record.submission_time ? createElement("span", "hint", `posted ${formatTime(record.submission_time)}`) : "",
        createElement("code", "hint id", id)),
      this.#statusLine,
      record.is_author_key_retired ? createNotice("bad", "Confirm this record with its author.", "Its signing key was retired before it was saved.") : "",
      ...createLinkViews(record),
      ...(body && !record.file ? createBodyView(body, record.matches) : createFileViews(record)),
      createElement("div", "toolbar actions", downloadButton, ...this.#savedRecordButtons, this.#cancelButton),
      errorOutput);
    this.element.dataset.id = id;
    this.renderStatus(record);
  }

  async #cancelPost() {
    this.#isCancellationRequested = true;
    try {
      this.renderStatus(await fetchJson(`entries/${this.id}`, { method: "DELETE", permission: "post" }));
    } catch (error) {
      // The node also answers with an error if it has stored the cancellation, and cannot confirm it yet.
      const [status] = await fetchStatuses([this.id]).catch(() => []);
      if (status) this.renderStatus(status);
      // A final state that arrived meanwhile supersedes the refusal.
      if (this.isPending && status?.reason !== "cancelling") throw error;
    }
  }

  /** @param {EntryStatus} status ignored after a final state, since responses can be reordered */
  renderStatus(status) {
    if (this.isFinal || (!this.isPending && isPending(status))) return;
    this.isPending = isPending(status);
    this.isFinal = !this.isPending && status.state !== "unverifiable";
    const [severity, label] = STATE_BADGES[status.state];
    const remark = this.#isCancellationRequested && status.state === "saved" ? ". Too late to cancel." : "";
    this.#statusLine.replaceChildren(createBadge(severity, label), createElement("span", "", ...describeStatus(status), remark));
    this.#statusLine.title = status.detail ?? "";
    for (const button of this.#savedRecordButtons) button.ariaDisabled = String(status.state !== "saved");
    this.#cancelButton.style.visibility = this.isPending ? "" : "hidden";
    if (!this.isPending) clearError(this.#errorOutput);
  }
}

/** @param {RecordRow[]} rows @param {AbortSignal} signal */
export async function refreshStatuses(rows, signal) {
  const pendingRows = rows.filter((row) => !row.isFinal);
  const statuses = await fetchStatuses(pendingRows.map((row) => row.id), signal);
  statuses.forEach((status, index) => pendingRows[index].renderStatus(status));
}

/** Shows in #id what a list of rows lacks. @param {string} id @param {Omission[]} omissions */
export function renderOmissions(id, omissions) {
  setContent(id, omissions.length > 0 ? createNotice("warning", "This list may be incomplete.", formatOmissions(omissions)) : "");
}
