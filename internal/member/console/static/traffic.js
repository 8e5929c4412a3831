// Charts of the node's traffic and of its own saved entries, on one axis of rounds.

import { fetchBlocks, fetchStatuses } from "./api.js";
import { createElement, formatCount, setContent } from "./dom.js";

/** @import {Health, Status} from "./api.js" */

const MIN_ROUND_COUNT = 20;
const MAX_ROUND_COUNT = 60;

/** @type {Map<number, number>} */
const entryCountsByRound = new Map();
let scannedHeight = 0;

/**
 * An entry is this member's if its outbox knows the ID, whichever client posted it.
 * @param {Status} status
 */
async function countOwnEntries(status) {
  const blocks = await fetchBlocks(status, Math.max(scannedHeight + 1, status.height - MAX_ROUND_COUNT), status.height);
  const statuses = await fetchStatuses(blocks.flatMap((block) => block.entries.map((entry) => entry.id)));
  const ownIds = new Set(statuses.filter(({ state }) => state !== "unknown").map(({ id }) => id));
  for (const block of blocks) {
    entryCountsByRound.set(block.round, block.entries.filter((entry) => ownIds.has(entry.id)).length);
    scannedHeight = block.height;
  }
  for (const round of entryCountsByRound.keys()) {
    if (round < status.round - 2 * MAX_ROUND_COUNT) entryCountsByRound.delete(round);
  }
}

/** @param {number} byteCount */
function formatBytes(byteCount) {
  return `${(byteCount / 1000).toFixed(1)} kB`;
}

/** @param {number} entryCount */
function formatEntries(entryCount) {
  return formatCount(entryCount, "entry", "entries");
}

/**
 * Draws one bar per round, scaled from zero to the largest value, and returns the values.
 * @param {string} id @param {number[]} rounds
 * @param {(round: number) => number | undefined} getValue @param {(value: number) => string} formatValue
 */
function drawChart(id, rounds, getValue, formatValue) {
  const values = rounds.map((round) => getValue(round) ?? 0);
  const maximum = Math.max(...values, 1);
  setContent(id, ...values.map((value, index) => {
    const bar = createElement("div", "");
    bar.title = `Round ${rounds[index]}: ${formatValue(value)}`;
    bar.style.height = `${(100 * value) / maximum}%`;
    return bar;
  }));
  return values;
}

/** @param {Status} status @param {Health} health */
export async function refreshTraffic(status, health) {
  await countOwnEntries(status);
  // A round's download is complete only once the next submission has been sent.
  const lastRound = Math.max((health.traffic.at(-1)?.round ?? 0) - 1, health.round - 2);
  const roundCount = Math.min(Math.max(health.traffic.length - 1, MIN_ROUND_COUNT), MAX_ROUND_COUNT);
  const rounds = Array.from({ length: roundCount }, (_, index) => lastRound - roundCount + 1 + index);
  const trafficByRound = new Map(health.traffic.map((traffic) => [traffic.round, traffic]));
  for (const direction of /** @type {const} */ (["upload", "download"])) {
    const byteCounts = drawChart(`${direction}-chart`, rounds, (round) => trafficByRound.get(round)?.[`${direction}_bytes`], formatBytes);
    setContent(`${direction}-summary`, `${formatBytes(byteCounts[roundCount - 1])} in the last round`);
  }
  const entryCounts = drawChart("posts-chart", rounds, (round) => entryCountsByRound.get(round), formatEntries);
  setContent("posts-summary", formatEntries(entryCounts.reduce((sum, count) => sum + count)));
  setContent("chart-start", `${roundCount} rounds ago`);
}
