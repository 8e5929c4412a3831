// The display of a record's body or an entry's payload.

import { appendQuery } from "./api.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** Matches a multi-byte sequence of RFC 3629, or captures one byte that is in none. */
const NON_ASCII_PATTERN = /(?:[\xc2-\xdf]|\xe0[\xa0-\xbf]|\xed[\x80-\x9f]|(?:[\xe1-\xec\xee\xef]|\xf0[\x90-\xbf]|[\xf1-\xf3][\x80-\xbf]|\xf4[\x80-\x8f])[\x80-\xbf])[\x80-\xbf]|([\x80-\xff])/g;
/** An invalid byte is decoded to this lone surrogate plus its value, as in Python's surrogateescape. */
const INVALID_BYTE_OFFSET = 0xdc00;
/** Excludes 0x1a, which ends DOS files, and the EDIFACT separators 0x1c to 0x1f. */
const BINARY_CONTROL_PATTERN = /[\x00-\x08\x0e-\x19]/;
/** Excludes the directional marks, which right-to-left text needs and which cannot reverse letters. */
const UNPRINTABLE_PATTERN = /((?:(?![\n\t\u200e\u200f\u061c])[\p{Cc}\p{Cs}\p{Bidi_Control}])+)/u;
/** A container number of ISO 6346. */
const CONTAINER_PATTERN = /\b([A-Z]{3}[UJZ]\d{7})\b/;

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** @param {string} binary has one character per byte */
export function convertToBytes(binary) {
  return Uint8Array.from(binary, (character) => character.charCodeAt(0));
}

/** @param {string} binary has one character per byte */
function decodeText(binary) {
  return binary.replace(NON_ASCII_PATTERN, (sequence, invalidByte) =>
    invalidByte ? String.fromCharCode(INVALID_BYTE_OFFSET + invalidByte.charCodeAt(0)) : decoder.decode(convertToBytes(sequence)));
}

/** @param {string} character */
function escapeCharacter(character) {
  const code = character.charCodeAt(0);
  return code > INVALID_BYTE_OFFSET ? `\\x${(code - INVALID_BYTE_OFFSET).toString(16)}` : `\\u${code.toString(16).padStart(4, "0")}`;
}

/**
 * Isolates the escape sequences, whose Latin letters would change the direction of their line.
 * @param {string} text
 */
function createEscapes(text) {
  return createElement("bdi", "escape", Array.from(text, escapeCharacter).join(""));
}

/** @param {string} text */
function linkContainers(text) {
  return text.split(CONTAINER_PATTERN).map((part, index) => index % 2 === 0 ? part :
    Object.assign(createElement("a", "", part), { href: appendQuery("#timeline", { query: part }), title: `Timeline of ${part}` }));
}

/**
 * Shows text with control characters and invalid UTF-8 escaped, and only the size of binary data.
 * @param {string} base64
 */
export function createBodyView(base64) {
  const binary = atob(base64);
  const text = decodeText(binary).replaceAll("\r\n", "\n");
  if (/\p{Cs}/u.test(text) && BINARY_CONTROL_PATTERN.test(text)) return createElement("pre", "hint", `Binary data, ${formatCount(binary.length, "byte")}`);
  const view = Object.assign(createElement("pre", ""), { tabIndex: 0 });
  text.split(UNPRINTABLE_PATTERN).forEach((part, index) => view.append(...(index % 2 === 0 ? linkContainers(part) : [createEscapes(part)])));
  return view;
}
