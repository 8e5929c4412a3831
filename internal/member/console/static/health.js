// The node's state, alarms, key figures and server groups.

import { createAlarmNotices } from "./alarms.js";
import { createBadge, createElement, createNotice, setContent } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";

/** @import {Group, Health} from "../types" */

/** @param {Health} health */
export function renderHealth(health) {
  document.body.classList.remove("stale");
  setContent("member-name", health.name);
  setContent("node-state", createNodeBadge(health));
  setContent("alarms", ...createAlarmNotices(health.alarms, health.groups), ...createStateNotices(health));
  setContent("participant-count", formatNumber(health.participant_count));
  setContent("roster-size", `of ${formatCount(health.roster_size, "member")}`);
  setContent("alarm-count", String(health.alarms.length || "None"));
  setContent("clock-offset", `clock offset ${Math.round(health.clock_offset_seconds * 1000)} ms`);
  setContent("groups", ...health.groups.map(createGroupRow));
}

/** Marks the last health as out of date. @param {string} detail */
export function renderUnreachable(detail = "") {
  document.body.classList.add("stale");
  setContent("alarm-count", "–");
  setContent("node-state", createBadge("bad", "Not answering"));
  setContent("alarms", createNotice("bad", "The node does not answer.",
    "It may be stopped, overloaded or cut off from this computer, so this page may be out of date. The console keeps trying.", detail));
}

/** @param {Health} health */
function createStateNotices(health) {
  const notices = [];
  if (health.membership === "pending") {
    notices.push(createNotice("warning", "Your membership is not active yet.", "You receive records, but nothing is sent until the ledger's operators activate it."));
  }
  if (!health.is_caught_up && health.alarms.length === 0) {
    notices.push(createNotice("warning", "The node is catching up with the ledger.",
      "Lists and searches wait for it, so that they miss nothing. This page continues by itself.", health.behind_cause));
  }
  return notices;
}

/** @param {Health} health */
function createNodeBadge(health) {
  if (health.groups.some((group) => group.is_pausing_rounds)) return createBadge("bad", "Paused");
  if (health.alarms.length > 0) return createBadge("bad", "Alarm");
  if (!health.is_caught_up) return createBadge("warning", "Catching up");
  if (health.membership === "pending") return createBadge("warning", "Not active");
  return health.is_writable ? createBadge("good", "Ready") : createBadge("warning", "Starting");
}

/** @param {Group} group */
function createGroupBadge(group) {
  if (!group.is_connected) return createBadge("bad", "Disconnected");
  if (group.is_pausing_rounds) return createBadge("bad", "Pausing rounds");
  return group.has_standby ? createBadge("good", "Connected") : createBadge("warning", "No standby");
}

/** @param {Group} group */
function createGroupRow(group) {
  const cells = [group.name, group.worker || "–", String(group.miss_count), createGroupBadge(group)];
  return Object.assign(createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell))), { title: group.connection_error ?? "" });
}
