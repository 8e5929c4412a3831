// The parts of the member API's JSON types that the console reads.

export type Permission = "read" | "post";

export interface Status {
  height: number;
  time?: string;
  first_height: number;
  /** -1 if the outbox cannot be opened. */
  queued_count: number;
  is_caught_up: boolean;
}

export interface Group {
  name: string;
  worker: string;
  is_connected: boolean;
  has_standby: boolean;
  is_pausing_rounds: boolean;
  miss_count: number;
  connection_error?: string;
}

export interface Alarm {
  kind: string;
  message: string;
}

export interface Health {
  name: string;
  membership: "active" | "pending" | "revoked" | "absent";
  permissions: string[];
  round: number;
  height: number;
  is_caught_up: boolean;
  behind_cause?: string;
  is_writable: boolean;
  participant_count: number;
  roster_size: number;
  clock_offset_seconds: number;
  groups: Group[];
  alarms: Alarm[];
  traffic: { round: number; upload_bytes: number; download_bytes: number; saved_entry_count: number }[];
}

export interface EntryStatus {
  id: string;
  state: "queued" | "submitted" | "saved" | "cancelled" | "failed" | "unverifiable" | "unknown";
  reason?: string;
  detail?: string;
  height: number;
  time?: string;
  progress?: Progress;
}

/** The transfer of a pending document. */
export interface Progress {
  saved_size: number;
  size: number;
  remaining_seconds: number;
}

export interface ShareResult {
  record_count: number;
  seconds: number;
  omissions?: Omission[];
  status?: EntryStatus;
}

/** The offsets of a match. `end` is exclusive. */
export interface MatchRange {
  start: number;
  end: number;
}

/** Records that may match a filter, and that an answer lacks. */
export interface Omission {
  kind: string;
  detail: string;
}

export interface LedgerRecord extends EntryStatus {
  direction: "sent" | "received";
  author: string;
  to?: string[];
  public?: boolean;
  body: string | null;
  matches?: MatchRange[];
  submission_time?: string;
  is_author_key_retired: boolean;
  cursor: string;
  subject?: string;
  hands_to?: string;
  acknowledges?: string;
  corrects?: string;
  invalid_correction?: string;
  acknowledged_by?: Link[];
  corrected_by?: Link[];
  follows_gap?: boolean;
  kind?: "document" | "file_hash" | "share";
  file?: { name: string; size: number; media_type?: string };
  is_incomplete?: boolean;
  shared_by?: string;
}

export interface Link {
  id: string;
  author: string;
}

export interface Custody {
  subject: string;
  holder: string;
  is_disputed: boolean;
  handovers: { id: string; from: string; to: string; time: string; state: "corrected" | "conflicting" | "acknowledged" | "unacknowledged" }[];
}

export interface RecordPage {
  records: LedgerRecord[];
  cursor: string;
  count?: number;
  older_count?: number;
  omissions?: Omission[];
}

export interface Entry {
  id: string;
  payload: string;
}

export interface Block {
  height: number;
  round: number;
  time: string;
  hash: string;
  previous_hash: string;
  participant_count: number;
  table: string;
  entry_count: number;
  entries: Entry[];
  certificate: { group: number }[];
}
