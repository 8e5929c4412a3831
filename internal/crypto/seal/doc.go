// Package seal converts records into ledger entries that only their recipients can read, and back.
// docs/records.md specifies the format.
//
// [FitRecords] compresses the records of a pack, and [Author.SealPack] signs, splits and encrypts it.
// A recipient calls [ComputeExchanges] and [Reader.OpenReceived] on every block, and an author
// [Reader.OpenSent]. Both collect the parts of a pack by their links, and pass them to [OpenPack].
// The package performs no I/O and draws no randomness: every key derives from the author's secret.
package seal

// Limits of a record. Package client publishes the same values.
const (
	MaxRecordSize     = 65536
	MaxRecipientCount = 8
)

// MaxPackEntryCount limits the entries of a pack. It is enough for the largest record.
const MaxPackEntryCount = 96
