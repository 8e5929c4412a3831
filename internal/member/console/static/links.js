// The subject of a record, its links to other records, and the custody of a subject.

import { appendQuery, fetchJson } from "./api.js";
import { createBadge, createElement, createNotice, getElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @import {Custody, LedgerRecord} from "../types" */

const HANDOVER_BADGES = /** @type {const} */ ({
  acknowledged: ["good", "Acknowledged"],
  unacknowledged: ["warning", "Not acknowledged"],
  conflicting: ["bad", "Conflicting"],
  corrected: ["neutral", "Corrected"],
});

/** @param {string} query @param {string} text */
function createTimelineLink(query, text = query) {
  return Object.assign(createElement("a", "", createElement("bdi", "", text)), { href: appendQuery("#timeline", { query }) });
}

/** @param {string} id */
function createRecordLink(id) {
  return Object.assign(createTimelineLink(id, `record ${id.slice(0, 8)}`), { title: id });
}

/** @param {LedgerRecord} record @returns {HTMLElement[]} */
export function createLinkViews(record) {
  /** @type {(Node | string)[][]} */
  const facts = [];
  if (record.subject) facts.push(["Subject: ", createTimelineLink(record.subject)]);
  if (record.hands_to) facts.push([`Hands over to ${record.hands_to}`]);
  if (record.acknowledges) facts.push(["Acknowledges ", createRecordLink(record.acknowledges)]);
  if (record.corrects) facts.push(["Corrects ", createRecordLink(record.corrects)]);
  for (const { id, author } of record.acknowledged_by ?? []) facts.push([`Acknowledged by ${author} in `, createRecordLink(id)]);
  const views = (record.corrected_by ?? []).map(({ id }) => createElement("p", "alert warning", createElement("strong", "", "Its author has corrected this record"), " in ", createRecordLink(id), "."));
  if (record.invalid_correction) views.push(createNotice("bad", "This is no correction.", "It claims to correct a record of another member, which only that member can do."));
  if (record.follows_gap) views.push(createNotice("warning", "An earlier record may be missing.", "The author's previous record had not arrived."));
  return facts.length > 0 ? [createElement("p", "toolbar links", ...facts.map((fact) => createElement("span", "", ...fact))), ...views] : views;
}

/**
 * Returns the custody of `subject`, or undefined if that is empty.
 * @param {string | undefined} subject @param {string | undefined} at @param {AbortSignal} signal
 * @returns {Promise<Custody | undefined>}
 */
export async function fetchCustody(subject, at, signal) {
  // The node has just caught up for the list.
  return subject ? await fetchJson(appendQuery("custody", { subject, at, stale: true }), { signal }) : undefined;
}

/** @param {Custody} custody */
function describeHolder({ holder, is_disputed: isDisputed }) {
  if (!holder) return "No hand-over is in effect.";
  return isDisputed ? `Disputed. Last held by ${holder}.` : `Held by ${holder}.`;
}

/** Shows nothing without a hand-over. @param {Custody} [custody] @param {string} [lastDay] */
export function renderCustody(custody, lastDay) {
  const view = getElement("custody");
  view.hidden = !custody?.handovers.length;
  if (!custody) return view.replaceChildren();
  view.replaceChildren(
    createElement("h3", "", "Custody of ", createElement("bdi", "", custody.subject), lastDay ? ` at the end of ${lastDay}` : ""),
    createElement("p", "", createElement("strong", "holder", describeHolder(custody)), createElement("span", "hint", " According to the records that you have sent or received.")),
    createElement("ul", "rows", ...custody.handovers.map(({ id, from, to, time, state }) => {
      const [severity, label] = HANDOVER_BADGES[state];
      return createElement("li", "toolbar", createBadge(severity, label), createElement("span", "", `From ${from} to ${to}, ${formatTime(time)}`), createRecordLink(id));
    })));
}
