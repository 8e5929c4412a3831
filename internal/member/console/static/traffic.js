// Charts of the node's traffic and of its own saved entries, on one axis of rounds.

import { createElement, setContent } from "./dom.js";
import { formatCount } from "./format.js";

/** @import {Health} from "../types" */

const MIN_ROUND_COUNT = 20;
const MAX_ROUND_COUNT = 120;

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

/** @param {Health} health */
export function renderTraffic(health) {
  // A round's download is complete only once the next submission has been sent.
  const lastRound = Math.max((health.traffic.at(-1)?.round ?? 0) - 1, health.round - 2);
  const roundCount = Math.min(Math.max(lastRound + 1 - (health.traffic.at(0)?.round ?? lastRound), MIN_ROUND_COUNT), MAX_ROUND_COUNT);
  const rounds = Array.from({ length: roundCount }, (_, index) => lastRound - roundCount + 1 + index);
  const trafficByRound = new Map(health.traffic.map((traffic) => [traffic.round, traffic]));
  for (const direction of /** @type {const} */ (["upload", "download"])) {
    const byteCounts = drawChart(`${direction}-chart`, rounds, (round) => trafficByRound.get(round)?.[`${direction}_bytes`], formatBytes);
    setContent(`${direction}-summary`, `${formatBytes(byteCounts.findLast(Boolean) ?? 0)} in its last round`);
  }
  const entryCounts = drawChart("posts-chart", rounds, (round) => trafficByRound.get(round)?.saved_entry_count, formatEntries);
  setContent("posts-summary", formatEntries(entryCounts.reduce((sum, count) => sum + count)));
  setContent("chart-start", `${roundCount} rounds ago`);
}
