// The display of a record's body or an entry's payload.

import { appendQuery } from "./api.js";
import { createElement } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { decodeText, escapeCharacter, isBinaryData } from "./text.js";

/** @import {MatchRange} from "../types" */

/** Excludes the directional marks, which right-to-left text needs and which cannot reverse letters. */
const UNPRINTABLE_PATTERN = /((?:(?![\n\t\u200e\u200f\u061c])[\p{Cc}\p{Cs}\p{Bidi_Control}])+)/u;
/** A container number of ISO 6346, also with the separators of "TSTU 410023-7". */
const CONTAINER_PATTERN = /\b[A-Z]{3}[UJZ][ -]?\d{6}[ -]?\d\b/u;
const TOKEN_PATTERN = new RegExp(`${UNPRINTABLE_PATTERN.source}|${CONTAINER_PATTERN.source}`, "gu");

/**
 * Returns the text from `start` to `end`, with a mark element for each part in `ranges`.
 * @param {string} text @param {MatchRange[]} ranges @param {number} start @param {number} end
 * @param {(part: string) => string} formatPart
 */
function markMatches(text, ranges, start, end, formatPart = (part) => part) {
  /** @type {(Node | string)[]} */
  const nodes = [];
  ranges.forEach((range, index) => {
    const [markStart, markEnd] = [Math.max(range.start, start), Math.min(range.end, end)];
    if (markStart >= markEnd) return;
    nodes.push(formatPart(text.slice(start, markStart)), createElement("mark", `match-${index}`, formatPart(text.slice(markStart, markEnd))));
    start = markEnd;
  });
  return [...nodes, formatPart(text.slice(start, end))];
}

/** @param {string} text @param {MatchRange[]} ranges in code units of `text` */
function createTextView(text, ranges) {
  const view = Object.assign(createElement("pre", ""), { tabIndex: 0 });
  let offset = 0;
  for (const { 0: token, 1: unprintable, index } of text.matchAll(TOKEN_PATTERN)) {
    view.append(...markMatches(text, ranges, offset, index));
    offset = index + token.length;
    if (unprintable) {
      // The element isolates the escape sequences, whose Latin letters would change the direction of their line.
      view.append(createElement("bdi", "escape", ...markMatches(text, ranges, index, offset, (part) => Array.from(part, escapeCharacter).join(""))));
    } else {
      const link = createElement("a", "", ...markMatches(text, ranges, index, offset));
      view.append(Object.assign(link, { href: appendQuery("#timeline", { query: token }), title: `Timeline of ${token}` }));
    }
  }
  view.append(...markMatches(text, ranges, offset, text.length));
  return view;
}

/**
 * Returns a line that names the match to which `view` is scrolled, and moves to the next.
 * @param {HTMLElement} view @param {string} text @param {MatchRange[]} ranges in code units of `text`
 */
function createMatchNavigator(view, text, ranges) {
  const label = createElement("span", "hint");
  const button = Object.assign(createElement("button", "next-match", "Next match"), { hidden: ranges.length === 1 });
  /** @param {string} part */
  const formatLineCount = (part) => formatNumber(part.split("\n").length);
  let index = 0;
  const showMatch = () => {
    label.textContent = `Match in line ${formatLineCount(text.slice(0, ranges[index].start))} of ${formatLineCount(text.trimEnd())}`;
    const mark = view.querySelector(`.match-${index}`);
    if (mark) view.scrollTop += mark.getBoundingClientRect().top - view.getBoundingClientRect().top - view.clientHeight / 2;
  };
  button.addEventListener("click", () => {
    index = (index + 1) % ranges.length;
    showMatch();
  });
  const toolbar = createElement("div", "toolbar matches", label, button);
  // `view` has a size only after the caller has inserted it.
  queueMicrotask(() => {
    toolbar.hidden = view.scrollHeight <= view.clientHeight;
    showMatch();
  });
  return toolbar;
}

/**
 * Shows text with control characters and invalid UTF-8 escaped, and only the size of binary data.
 * @param {string} base64 @param {MatchRange[]} matches in bytes, ascending
 * @returns {HTMLElement[]}
 */
export function createBodyView(base64, matches = []) {
  const binary = atob(base64);
  if (isBinaryData(binary)) return [createElement("pre", "hint", `Binary data, ${formatCount(binary.length, "byte")}`)];
  const text = decodeText(binary);
  const ranges = matches.map(({ start, end }) => ({ start: decodeText(binary.slice(0, start)).length, end: decodeText(binary.slice(0, end)).length }));
  const view = createTextView(text, ranges);
  return ranges.length > 0 ? [view, createMatchNavigator(view, text, ranges)] : [view];
}
