// The form that posts a record.

import { fetchJson } from "./api.js";
import { createElement, getElement, getTypedElement, handleClicks, handleSubmissions, setContent } from "./dom.js";
import { clearError, runAction } from "./errors.js";
import { describeTransferTime, MAX_DOCUMENT_SIZE, MAX_HASHED_SIZE, postFile } from "./files.js";
import { formatCount, formatTime } from "./format.js";
import { parseMemberNames, suggestMemberNames } from "./members.js";
import { addRecentPost } from "./overview.js";
import { LINK_EVENT } from "./record-row.js";
import { computeChecksum, initializeUnconfirmed, sendIdempotently } from "./unconfirmed.js";

/** @import {EntryStatus, LedgerRecord} from "../types" */

const MAX_ENTRY_SIZE = 1024;
const MAX_RECORD_SIZE = 65_536;

const form = getTypedElement("post-form", HTMLFormElement);
const sealedInput = getTypedElement("is-sealed", HTMLInputElement);
const publicInput = getTypedElement("is-public", HTMLInputElement);
const recipientsInput = getTypedElement("recipients", HTMLInputElement);
const bodyInput = getTypedElement("body", HTMLTextAreaElement);
const fileInput = getTypedElement("file", HTMLInputElement);
const keepsNameInput = getTypedElement("keeps-name", HTMLInputElement);
const hashOnlyInput = getTypedElement("is-hash-only", HTMLInputElement);
const orderingKeyInput = getTypedElement("ordering-key", HTMLInputElement);
const subjectInput = getTypedElement("subject", HTMLInputElement);
const handsToInput = getTypedElement("hands-to", HTMLInputElement);
const postButton = getElement("post-button");
const errorOutput = getElement("post-error");

/** @type {Blob | undefined} */
let unreadableFile;
/** The link of the next post. @type {{acknowledges?: string, corrects?: string}} */
let link = {};

export function initializePostForm() {
  suggestMemberNames("recipients");
  form.addEventListener("input", handleEdit);
  handleClicks("remove-file", removeFile);
  handleClicks("remove-link", () => {
    link = {};
    handleEdit();
  });
  addEventListener(LINK_EVENT, (event) => startLinkedPost(/** @type {CustomEvent} */ (event).detail));
  // Choosing the path that is already selected would not replace its File object.
  fileInput.addEventListener("click", () => {
    if (unreadableFile && fileInput.files?.[0] === unreadableFile) removeFile();
  });
  // Only the button posts. Enter in a field, which also accepts a suggested name, does nothing.
  handleSubmissions("post-form", () => {});
  handleClicks("post-button", handlePostClick);
  initializeUnconfirmed();
  renderForm();
}

/** Removes the draft, which the user of another token must not see. */
export function resetPostForm() {
  form.reset();
  link = {};
  getElement("republish-hint").hidden = true;
  handleEdit();
}

/** Prepares the acknowledgement of a received record, or the correction of a sent one. @param {LedgerRecord} record */
function startLinkedPost({ id, direction, author, to = [], subject = "" }) {
  link = direction === "received" ? { acknowledges: id } : { corrects: id };
  recipientsInput.value = direction === "received" ? author : to.join(", ");
  [subjectInput.value, handsToInput.value, sealedInput.checked] = [subject, "", true];
  if (subject) getTypedElement("post-options", HTMLDetailsElement).open = true;
  handleEdit();
  addEventListener("hashchange", () => bodyInput.focus(), { once: true });
  location.hash = "overview";
}

function handlePostClick() {
  if (postButton.ariaBusy === "true") errorOutput.textContent = "The node has not answered your previous post yet. This one was not sent.";
  // After an outage, the notice of the unconfirmed post takes the place of the error.
  else if (form.reportValidity()) runAction(postButton, errorOutput, postRecord, "");
}

function removeFile() {
  fileInput.value = "";
  fileInput.focus();
  handleEdit();
}

function handleEdit() {
  clearError(errorOutput);
  setContent("post-result");
  renderForm();
}

/** Returns undefined unless the form posts a file with its name. */
function getFileKind() {
  const file = fileInput.files?.[0];
  if (!file || publicInput.checked) return undefined;
  if (hashOnlyInput.checked) return "file_hash";
  return keepsNameInput.checked || file.size > MAX_RECORD_SIZE ? "document" : undefined;
}

function getMaxSize() {
  return { none: publicInput.checked ? MAX_ENTRY_SIZE : MAX_RECORD_SIZE, document: MAX_DOCUMENT_SIZE, file_hash: MAX_HASHED_SIZE }[getFileKind() ?? "none"];
}

async function renderFileNotice() {
  const [file, kind] = [fileInput.files?.[0], getFileKind()];
  getElement("file-options").hidden = !file || publicInput.checked;
  getElement("keeps-name-field").hidden = hashOnlyInput.checked || (file?.size ?? 0) > MAX_RECORD_SIZE;
  getElement("hash-only-field").hidden = !isSecureContext; // Only there does a browser compute digests.
  if (kind === "file_hash") return setContent("file-notice", "Only its name, size and salted hash are posted. Sending the file itself by other means is observable, and shows who deals with whom.");
  if (!kind || !file?.size) return setContent("file-notice");
  if (file.size > MAX_DOCUMENT_SIZE) return setContent("file-notice", "It is too large for a document. You can post its salted hash.");
  const text = await describeTransferTime(file.size).catch(() => ""); // The health loop reports an unreachable node.
  if (fileInput.files?.[0] === file && getFileKind() === kind) setContent("file-notice", text);
}

function renderForm() {
  const file = fileInput.files?.[0];
  const isPublic = publicInput.checked;
  getElement("recipient-field").hidden = recipientsInput.disabled = isPublic;
  getElement("subject-fields").hidden = isPublic;
  getElement("link-notice").hidden = isPublic || !(link.acknowledges ?? link.corrects);
  setContent("link-text", `This post ${link.corrects ? "corrects your" : "acknowledges"} record ${(link.acknowledges ?? link.corrects ?? "").slice(0, 8)}.`);
  getElement("public-warning").hidden = !isPublic;
  if (isPublic) getElement("republish-hint").hidden = true;
  getElement("remove-file").hidden = !file;
  bodyInput.disabled = Boolean(file);
  if (!file) keepsNameInput.checked = hashOnlyInput.checked = false;
  renderFileNotice();
  setContent("body-hint", `${isPublic ? "not encrypted" : "encrypted"}, up to ${formatCount(getMaxSize(), "byte")}`);
  setContent("post-button", isPublic ? "Publish" : "Post", ...(file ? [" ", createElement("bdi", "", file.name)] : []), isPublic ? " to every member" : "");
}

/** @param {Blob} body */
async function readContent(body) {
  const maxSize = getMaxSize();
  if (body.size > maxSize) throw new Error(`The content has ${formatCount(body.size, "byte")}, and the limit is ${formatCount(maxSize, "byte")}.`);
  const buffer = await body.arrayBuffer().catch((cause) => {
    unreadableFile = body;
    throw new Error("The file was changed, moved or locked after you chose it. Nothing was posted: choose it again.", { cause });
  });
  if (buffer.byteLength === 0) throw new Error("The file is empty.");
  return buffer;
}

/** @param {ArrayBuffer} buffer */
function encodeBase64(buffer) {
  return btoa(Array.from(new Uint8Array(buffer), (byte) => String.fromCharCode(byte)).join(""));
}

/**
 * The answer to a repeated post has the state of the first one, which the node may not save.
 * @template {{response: EntryStatus}} T @param {T} result
 */
function checkAccepted(result) {
  const { state, reason, detail } = result.response;
  if (["queued", "submitted", "saved"].includes(state) && reason !== "cancelling") return result;
  throw new Error(`This post is ${reason === "cancelling" ? "being cancelled" : state}${detail ? `: ${detail}` : ""}. Nothing new was queued. Posting it again makes a new record.`);
}

async function postRecord() {
  // Every field is read before the first await, since the form stays editable.
  const file = fileInput.files?.[0];
  const kind = getFileKind();
  const text = bodyInput.value;
  const recipients = recipientsInput.value;
  const audience = publicInput.checked ? { public: true } : { to: parseMemberNames(recipients) };
  const orderingKey = orderingKeyInput.value.trim();
  const postedLink = link;
  // An empty field is absent, so that a post without fields has the content by which an earlier release knew it.
  /** @type {{subject?: string, hands_to?: string}} */
  const fields = audience.public ? {} : { subject: subjectInput.value.trim() || undefined, hands_to: handsToInput.value.trim() || undefined, ...link };
  setContent("post-result");
  if (audience.to?.length === 0) throw new Error("Name at least one recipient.");
  const buffer = await readContent(file ?? new Blob([text]));
  const manifest = kind && file && { name: file.name, size: file.size };
  const content = { ...audience, ...fields, payload: manifest ? "" : encodeBase64(buffer), ...(manifest && { kind, ...manifest, checksum: computeChecksum(new Uint8Array(buffer)) }) };
  // No post inherits the readers of another. A public post resets them before its request, whose
  // response may be slow or lost. A sealed post keeps them for a retry until it is acknowledged.
  if (audience.public) recipientsInput.value = subjectInput.value = handsToInput.value = "";
  sealedInput.checked = true;
  getElement("republish-hint").hidden = true;
  renderForm();
  const description = `${formatCount(buffer.byteLength, "byte")} to ${audience.to?.join(", ") ?? "every member"}`;
  const { response, firstSubmissionTime } = await sendIdempotently(content, description, async (identity, postTime) => {
    if (kind && manifest) return { ...await postFile(kind, manifest.name, buffer, audience.to ?? [], { ...fields, ...identity, ordering_key: orderingKey }), submission_time: postTime };
    /** @type {{statuses: EntryStatus[]}} */
    const { statuses } = await fetchJson("batch", { permission: "post", body: { items: [{ ...content, ...identity, ordering_key: orderingKey }] } });
    return { ...statuses[0], submission_time: postTime };
  }).then(checkAccepted).catch((error) => {
    getElement("republish-hint").hidden = !audience.public;
    throw error;
  });
  const isReplaced = fileInput.files?.[0] !== file || (!file && bodyInput.value !== text);
  if (!audience.public && recipientsInput.value === recipients) recipientsInput.value = "";
  if (orderingKeyInput.value.trim() === orderingKey) orderingKeyInput.value = "";
  if (subjectInput.value.trim() === fields.subject) subjectInput.value = "";
  if (handsToInput.value.trim() === fields.hands_to) handsToInput.value = "";
  if (link === postedLink) link = {};
  if (file && fileInput.files?.[0] === file) fileInput.value = "";
  if (!file && bodyInput.value === text) bodyInput.value = "";
  renderForm();
  clearError(errorOutput);
  const earlierPost = isReplaced && `your earlier post of ${description}`;
  setContent("post-result", firstSubmissionTime
    ? `The node has one copy of ${earlierPost || "this post"}, which you first submitted at ${formatTime(firstSubmissionTime)}.`
    : `The node has accepted ${earlierPost || "your post"}.`, isReplaced ? " What the form holds now has not been posted." : "");
  addRecentPost({ ...response, ...audience, ...fields, direction: "sent", body: content.payload, kind, file: manifest, author: "", is_author_key_retired: false, cursor: "" });
}
