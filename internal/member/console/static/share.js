// The form that shares the matches of a search. It sends only after it has named the count and the recipients.

import { appendQuery, fetchJson } from "./api.js";
import { getElement, getTypedElement, handleClicks, handleSubmissions, setContent } from "./dom.js";
import { TRANSFER_TIMEOUT_MS } from "./download.js";
import { clearError, runAction } from "./errors.js";
import { formatCount, formatDuration, formatOmissions } from "./format.js";
import { parseMemberNames, suggestMemberNames } from "./members.js";

/** @import {RouteParameters} from "./route.js" */
/** @import {ShareResult} from "../types" */

const recipientsInput = getTypedElement("share-recipients", HTMLInputElement);
const errorOutput = getElement("share-error");

/** The request that the user is asked to confirm. @type {{path: string, recordCount: number, names: string} | undefined} */
let proposal;
/** Counts the changes that make a proposal obsolete. */
let generation = 0;

/** @param {() => RouteParameters | undefined} getQuery returns the filter of the displayed list, unless the form has another */
export function initializeShareForm(getQuery) {
  suggestMemberNames("share-recipients");
  recipientsInput.addEventListener("input", withdrawShare);
  handleSubmissions("share-form", () => runAction(getElement("share-preview"), errorOutput, () => proposeShare(getQuery())));
  handleClicks("share-confirm", () => runAction(getElement("share-confirm"), errorOutput, sendShare));
}

export function withdrawShare() {
  proposal = undefined;
  generation++;
  getElement("share-proposal").hidden = true;
  setContent("share-result");
  clearError(errorOutput);
}

/** @param {string} path @returns {Promise<ShareResult>} */
function requestShare(path) {
  return fetchJson(path, { method: "POST", permission: "post", timeoutMs: TRANSFER_TIMEOUT_MS });
}

/** @param {RouteParameters | undefined} query */
async function proposeShare(query) {
  withdrawShare();
  const [startGeneration, names] = [generation, parseMemberNames(recipientsInput.value)];
  if (!query) throw new Error("The filter has changed. Choose Search first.");
  if (names.length === 0) throw new Error("Name at least one recipient.");
  const path = appendQuery("shares", { ...query, to: names.join(",") });
  const { record_count: recordCount, seconds, omissions = [] } = await requestShare(`${path}&dry_run=true`);
  if (generation !== startGeneration) return;
  proposal = { path, recordCount, names: names.join(", ") };
  setContent("share-summary", `This sends ${formatCount(recordCount, "record")}, with proofs, to ${proposal.names}, and cannot be undone. `,
    `It takes about ${formatDuration(seconds)}. ${formatOmissions(omissions)}`);
  getElement("share-proposal").hidden = false;
}

async function sendShare() {
  if (!proposal) return;
  const { path, recordCount, names } = proposal;
  const { status } = await requestShare(`${path}&max_record_count=${recordCount}`);
  if (!status || !["queued", "submitted", "saved"].includes(status.state)) throw new Error(`An earlier share of these records is ${status?.state}, so nothing was sent.`);
  if (proposal?.path === path) withdrawShare();
  setContent("share-result", `The node ${status.state === "saved" ? "has already sent" : "is sending"} ${formatCount(recordCount, "record")} to ${names}. The outbox lists the share.`);
}
