// Text formats of numbers and times.

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en");
}

/** @param {number} count @param {string} singular */
export function formatCount(count, singular, plural = `${singular}s`) {
  return `${formatNumber(count)} ${count === 1 ? singular : plural}`;
}

/** @param {number} seconds an estimate */
export function formatDuration(seconds) {
  return seconds < 120 ? formatCount(seconds, "second") : formatCount(Math.round(seconds / 60), "minute");
}

/**
 * Uses UTC, so that all parties to a record read the same time. Keeps a fraction of a second,
 * so that the result selects its record as a value of `--until`.
 * @param {string} time in RFC 3339
 */
export function formatTime(time) {
  return new Date(time).toISOString().replace("T", " ").replace(/(\.000)?Z$/, " UTC");
}

/** @param {string} message from the node */
export function formatSentence(message) {
  return message.charAt(0).toUpperCase() + message.slice(1).replace(/(?<=[^.])$/, ".");
}

/** @param {import("../types").Omission[]} omissions */
export function formatOmissions(omissions) {
  return omissions.map(({ detail }) => formatSentence(detail)).join(" ");
}
