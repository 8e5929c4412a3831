// The node's state, alarms, key figures and server groups.

import { createBadge, createElement, formatCount, setContent } from "./dom.js";

/** @import {Group, Health, Status} from "./api.js" */

/** @param {Status} status @param {Health} health */
export function renderHealth(status, health) {
  setContent("member-name", health.name);
  setContent("node-state", createNodeBadge(health));
  setContent("alarms", ...health.alarms.map((alarm) => createElement("p", "alert", createElement("strong", "", alarm.kind), `: ${alarm.message}`)));
  setContent("participant-count", health.participant_count.toLocaleString("en"));
  setContent("roster-size", `of ${formatCount(health.roster_size, "member", "members")}`);
  setContent("height", String(status.height));
  setContent("round", `round ${status.round}`);
  setContent("queued-count", status.queued_count.toLocaleString("en"));
  setContent("alarm-count", String(health.alarms.length || "None"));
  setContent("clock-offset", `clock offset ${Math.round(health.clock_offset_seconds * 1000)} ms`);
  setContent("groups", ...health.groups.map(createGroupRow));
}

/** @param {Health} health */
function createNodeBadge(health) {
  if (health.alarms.length > 0) return createBadge("bad", "Alarm");
  return health.is_writable ? createBadge("good", "Ready") : createBadge("warning", "Catching up");
}

/** @param {Group} group */
function createGroupBadge(group) {
  if (!group.is_connected) return createBadge("bad", "Disconnected");
  return group.has_standby ? createBadge("good", "Connected") : createBadge("warning", "No standby");
}

/** @param {Group} group */
function createGroupRow(group) {
  const cells = [group.name, group.worker || "–", String(group.miss_count), createGroupBadge(group)];
  return createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));
}
