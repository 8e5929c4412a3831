// Package ledger defines Meridian's public formats and verifies them offline.
//
// Trust starts at a [Genesis] file. A node that follows the chain starts from
// [Genesis.Tip] or [Checkpoint.Verify] and calls [Tip.Extend] for each [Block].
// A third party that needs only one entry calls [ParseReceipt] and
// [Receipt.Verify].
//
// Decoding checks syntax and limits only: a decoded value is untrusted until
// one of those methods accepts it. Every format carries a version, and
// each value has exactly one binary encoding.
package ledger
