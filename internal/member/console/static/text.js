// Decoding a body as text. A binary string has one character per byte.

/** Matches a multi-byte sequence of RFC 3629, or captures one byte that is in none. */
const NON_ASCII_PATTERN = /(?:[\xc2-\xdf]|\xe0[\xa0-\xbf]|\xed[\x80-\x9f]|(?:[\xe1-\xec\xee\xef]|\xf0[\x90-\xbf]|[\xf1-\xf3][\x80-\xbf]|\xf4[\x80-\x8f])[\x80-\xbf])[\x80-\xbf]|([\x80-\xff])/g;
/** An invalid byte is decoded to this lone surrogate plus its value, as in Python's surrogateescape. */
const INVALID_BYTE_OFFSET = 0xdc00;
/** Excludes 0x1a, which ends DOS files, and the EDIFACT separators 0x1c to 0x1f. */
const BINARY_CONTROL_PATTERN = /[\x00-\x08\x0e-\x19]/;
/** @type {Record<string, string | undefined>} */
const ENCODINGS_BY_BYTE_ORDER_MARK = { "\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be" };

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** @param {string} binary */
export function convertToBytes(binary) {
  return Uint8Array.from(binary, (character) => character.charCodeAt(0));
}

/** @param {string} binary */
function decodeUtf8(binary) {
  return binary.replace(NON_ASCII_PATTERN, (sequence, invalidByte) =>
    invalidByte ? String.fromCharCode(INVALID_BYTE_OFFSET + invalidByte.charCodeAt(0)) : decoder.decode(convertToBytes(sequence)));
}

/** Decodes UTF-8, or UTF-16 with a byte order mark, and converts CRLF to LF. @param {string} binary */
export function decodeText(binary) {
  const encoding = ENCODINGS_BY_BYTE_ORDER_MARK[binary.slice(0, 2)];
  return (encoding ? new TextDecoder(encoding).decode(convertToBytes(binary)) : decodeUtf8(binary)).replaceAll("\r\n", "\n");
}

/** @param {string} binary */
export function isBinaryData(binary) {
  return BINARY_CONTROL_PATTERN.test(decodeText(binary)) && /\p{Cs}/u.test(decodeUtf8(binary));
}

/** @param {string} character */
export function escapeCharacter(character) {
  const code = character.charCodeAt(0);
  return code > INVALID_BYTE_OFFSET ? `\\x${(code - INVALID_BYTE_OFFSET).toString(16)}` : `\\u${code.toString(16).padStart(4, "0")}`;
}
