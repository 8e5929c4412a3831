// The form that posts a record, and the list of this tab's submissions.

import { ApiError, describeError, fetchJson, fetchStatuses } from "./api.js";
import {
  createBadge, createElement, createReceiptButton, createShortHash, formatCount, getElement, getTypedElement,
  handleClicks, handleSubmissions, setContent, setEnabled, updateRows,
} from "./dom.js";

/** @import {EntryStatus} from "./api.js" */

const MAX_ENTRY_SIZE = 1024;
const MAX_RECORD_SIZE = 65_536;
const MAX_SUGGESTION_COUNT = 20;

const sealedInput = getTypedElement("is-sealed", HTMLInputElement);
const recipientsInput = getTypedElement("recipients", HTMLInputElement);
const bodyInput = getTypedElement("body", HTMLTextAreaElement);
const fileInput = getTypedElement("file", HTMLInputElement);

/** @type {Map<string, EntryStatus>} */
const statusesById = new Map();
/** @type {string[]} */
let memberNames = [];
/** The last request without an acknowledgement. Posting it again reuses its idempotency key. */
let unacknowledged = { content: "", idempotencyKey: "" };
let isPosting = false;

export function initializePostForm() {
  getElement("post-form").addEventListener("input", renderForm);
  recipientsInput.addEventListener("focus", loadMemberNames);
  handleClicks("remove-file", () => {
    fileInput.value = "";
    fileInput.focus();
    renderForm();
  });
  handleSubmissions("post-form", async () => {
    if (isPosting) return;
    isPosting = true;
    renderForm();
    setContent("post-error");
    try {
      await postRecord();
    } catch (error) {
      setContent("post-error", describeError(error), error instanceof ApiError ? "" : " Post again: the record is saved only once.");
    }
    isPosting = false;
    renderForm();
  });
  renderForm();
}

async function loadMemberNames() {
  try {
    /** @type {{members: {name: string, is_revoked: boolean}[]}} */
    const { members } = await fetchJson("members");
    memberNames = members.filter((member) => !member.is_revoked).map((member) => member.name);
    renderForm();
  } catch {
    // Suggestions are optional, and the polling loop reports an unreachable node.
  }
}

function getMaxSize() {
  return sealedInput.checked ? MAX_RECORD_SIZE : MAX_ENTRY_SIZE;
}

/** @param {number} size */
function formatSize(size) {
  return formatCount(size, "byte", "bytes");
}

function renderForm() {
  const file = fileInput.files?.[0];
  getElement("recipient-field").hidden = recipientsInput.disabled = !sealedInput.checked;
  getElement("remove-file").hidden = !file;
  bodyInput.disabled = Boolean(file);
  bodyInput.readOnly = isPosting;
  setContent("body-hint", `${sealedInput.checked ? "encrypted" : "not encrypted"}, up to ${formatSize(getMaxSize())}`);
  setContent("post-button", file ? `Post ${file.name}` : "Post");
  setEnabled("post-button", !isPosting);
  const prefix = recipientsInput.value.replace(/[^,\s]*$/, "");
  const suggestions = memberNames.map((name) => prefix + name).filter((text) => text.startsWith(recipientsInput.value));
  setContent("member-names", ...suggestions.slice(0, MAX_SUGGESTION_COUNT).map((text) => createElement("option", "", text)));
}

async function postRecord() {
  const file = fileInput.files?.[0];
  const body = file ?? new Blob([bodyInput.value]);
  if (body.size === 0 || body.size > getMaxSize()) {
    setContent("post-error", `The content has ${formatSize(body.size)}, expected 1 to ${formatSize(getMaxSize())}.`);
    return;
  }
  const item = {
    to: sealedInput.checked ? recipientsInput.value.split(/[,\s]+/).filter(Boolean) : undefined,
    public: sealedInput.checked ? undefined : true,
    ordering_key: getTypedElement("ordering-key", HTMLInputElement).value.trim(),
    payload: btoa(Array.from(new Uint8Array(await body.arrayBuffer()), (byte) => String.fromCharCode(byte)).join("")),
  };
  const content = JSON.stringify(item);
  if (content !== unacknowledged.content) {
    unacknowledged = { content, idempotencyKey: crypto.getRandomValues(new Uint32Array(4)).join("-") };
  }
  /** @type {{statuses: EntryStatus[]}} */
  const { statuses } = await fetchJson("batch", { items: [{ ...item, idempotency_key: unacknowledged.idempotencyKey }] });
  unacknowledged.content = "";
  (file ? fileInput : bodyInput).value = "";
  sealedInput.checked = true;
  renderStatuses(statuses);
}

export async function refreshSubmissions() {
  renderStatuses(await fetchStatuses([...statusesById.values()].filter(({ state }) => state !== "saved").map(({ id }) => id)));
}

/** @param {EntryStatus[]} statuses */
function renderStatuses(statuses) {
  for (const status of statuses) statusesById.set(status.id, status);
  updateRows(getElement("submissions"), [...statusesById.values()].reverse(), ({ id, state }) => `${id} ${state}`, createStatusRow);
}

/** @param {EntryStatus} status */
function createStatusRow({ id, state, height }) {
  const [severity, detail] = /** @type {const} */ ({
    queued: ["warning", "waiting for a round"],
    submitted: ["neutral", "waiting for its block"],
    saved: ["good", `height ${height}`],
    unknown: ["bad", "no longer in the outbox"],
  })[state];
  const row = createElement("li", "", createShortHash(id), createBadge(severity, state), createElement("span", "hint", detail));
  if (state === "saved") row.append(createReceiptButton(id));
  return row;
}
