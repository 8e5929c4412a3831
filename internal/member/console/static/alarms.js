// The text of each kind of alarm.

import { createNotice } from "./dom.js";

/** @import {Alarm, Group} from "../types" */

const QUEUE_IS_SAFE = "Your records are safe, and queued posts are sent when this ends.";

/** The title and the explanation, by kind. @type {Record<string, [string, string] | undefined>} */
const ALARM_TEXTS = {
  clock: ["One server group reports a wrong time.", "Your records are safe. Tell the ledger's operators."],
  damaged_tables: ["Posts are being damaged on their way into the ledger.", "The node sends yours again until they are saved. Tell the ledger's operators."],
  disconnected: ["The node cannot reach a server group.", `${QUEUE_IS_SAFE} Have your network checked.`],
  duplicate_key: ["Another node is running with your key.", "Have one of them stopped. If the other is not yours, ask the ledger's operators to replace the key."],
  excluded: ["The servers keep leaving this node out of rounds.", "Have your upload bandwidth checked. If it is sufficient, tell all three operators: this can be an attempt to learn whether you post."],
  fork: ["The servers have signed two different versions of the ledger.", "The node has stopped posting and answering. Keep its data, which holds the proof, and tell all three operators now."],
  inbox: ["The node cannot open its inbox.", "Received records cannot be shown, but posts are still sent. Tell your node's administrator."],
  inbox_damaged: ["Some of your stored records are damaged.", "Have your node's administrator restore them from a backup."],
  inbox_gap: ["Some records may be missing from your lists.", "The node could not search some blocks for your records. Tell your node's administrator."],
  inbox_stalled: ["New records are not reaching your lists.", "They are safe in the ledger. Tell your node's administrator."],
  invalid_frame: ["A server sent data that failed verification.", "The node ignored it. Tell all three operators."],
  no_blocks: ["No new blocks are arriving.", `${QUEUE_IS_SAFE} If it lasts, tell the ledger's operators.`],
  not_in_roster: ["The ledger does not know this node's key.", "Nothing can be sent. Have the key file checked, or ask the ledger's operators to admit the key."],
  outbox: ["The node cannot send your posts.", "Its outbox has a fault. Tell your node's administrator."],
  overflow: ["More is being posted than the ledger can take.", "Your posts are safe, but take longer. If it lasts, tell the ledger's operators."],
  paused: ["Rounds are paused.", QUEUE_IS_SAFE],
  replication: ["Your machines are not all working together.", "Accepted posts are safe, but new ones may be refused. Tell your node's administrator."],
  revoked: ["Your membership has been revoked.", "You can no longer post or receive new records. Contact the ledger's operators."],
  stalled: ["The node's process that connects to the servers is not running.", "Have your node's administrator resume or restart the node."],
  shaping: ["A setting of the node's host lets an observer see when the node is busy.", "Have your node's administrator raise net.ipv4.tcp_rmem, and restart the node."],
  secret_file: ["A replaced token, certificate or key file is not in effect.", "Have your node's administrator correct the file. A new key file needs a restart."],
  sent_archive: ["The node cannot open its copy of your sent records.", "They cannot be shown, but posts are still sent. Tell your node's administrator."],
  short_tables: ["Blocks have too few decoys.", "Others may be able to tell how much is posted. Tell all three operators."],
  storage: ["The node cannot write to its disk.", "Saved records are safe in the ledger. Have space freed or the disk repaired: the node then resumes by itself."],
  stride: ["The ledger has slowed down to reduce its load.", "Your posts are safe, but take longer. If it lasts, tell the ledger's operators."],
};

/** @param {Alarm[]} alarms @param {Group[]} groups */
export function createAlarmNotices(alarms, groups) {
  const pausingNames = groups.filter((group) => group.is_pausing_rounds).map((group) => group.name).join(" and ");
  return alarms.map(({ kind, message }) => {
    const [title, explanation] = ALARM_TEXTS[kind] ?? ["The node reports an unknown alarm.", "Tell your node's administrator."];
    const cause = kind === "paused" && pausingNames ? `Too few servers of ${pausingNames} are working. ` : "";
    return createNotice("bad", title, cause + explanation, `${kind}: ${message}`);
  });
}
