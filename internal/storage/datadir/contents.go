package datadir

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/storage/vfs"
)

// PrunedIndexName is the subdirectory of the outbox that lists the entries of pruned blocks.
const PrunedIndexName = "pruned-index"

// PermanentIndexName is the subdirectory of the outbox that lists some of those entries for ever.
const PermanentIndexName = "permanent-index-v1"

// AcknowledgedName is the file of the outbox that counts the transactions of its log, so a backup
// copies it first. A restore empties it, which tells the node that the outbox may be incomplete.
const AcknowledgedName = "acknowledged-v1"

// ReportedLossName is the file of the outbox that repeats the sent archive's report of a lost outbox.
const ReportedLossName = "reported-loss-v1"

// ReplicationName is the file of the outbox with the promise of a member's machine to its other machines.
const ReplicationName = "replication-v1"

// BackupPolicy tells whether a backup needs a file.
type BackupPolicy uint8

// The values of BackupPolicy.
const (
	// PolicyUnknown is that of a file which no node writes. Backups and their checks ignore it.
	PolicyUnknown BackupPolicy = iota
	// PolicyCopied is that of a file which a node cannot always rebuild.
	PolicyCopied
	// PolicyOmitted is that of a file which is temporary or rebuilt, or must not be restored.
	PolicyOmitted
)

type contentRule struct {
	pattern *regexp.Regexp
	policy  BackupPolicy
}

func newContentRule(policy BackupPolicy, patterns ...string) contentRule {
	return contentRule{regexp.MustCompile(`^(` + strings.Join(patterns, "|") + `)$`), policy}
}

// contentRules lists every file that a node of any release writes in its data directory. The first
// match applies. The operations tests fail if a node leaves a file that has no rule.
var contentRules = []contentRule{
	newContentRule(PolicyOmitted,
		vfs.LockFileName,
		`.*`+regexp.QuoteMeta(vfs.TemporarySuffix),
		// Old votes would make a restored replica claim knowledge that it has lost.
		ConsensusName,
		`outbox/`+ReplicationName,
		ProtocolPrefix+`\d+`,
		`ledger/earlier-.*`,
		`ledger/.*\.unexpired`,
		`(ledger|inbox|sent|outbox)/index(/.*)?`,
		`outbox/finished-index(/.*)?`,
		`outbox/`+ReportedLossName,
	),
	newContentRule(PolicyCopied,
		`((ledger|inbox|sent|outbox)/)?`+markerPrefix+`[^/]*`,
		`fork-[^/]*`,
		FenceName,
		SubscriptionsName,
		ColdName+`/v1-[0-9a-f]{16}-\d+/\d+-\d+\.blocks`,
		`ledger/v\d-[0-9a-f]{16}-(\d+-\d+\.(blocks|offsets)|\d+\.(first|synced|hashes)|[ab]\.transitions|configuration\.snapshot|window|headers)`,
		`outbox/(log|finished|history)`,
		`outbox/`+AcknowledgedName,
		`outbox/(`+PrunedIndexName+`|`+PermanentIndexName+`)/[0-9a-f]+-[0-9a-f]+\.run`,
		`(inbox|sent)/(commit|log|log\.replaced)`,
		`inbox/(state|trie|sequence|blocked|log\.purged)`,
	),
}

// ParsePartName returns the file of which name is a part, and the part's offset. For any other
// file it returns name and 0.
func ParsePartName(name string) (joinedName string, offset int64) {
	joinedName, offsetText, _ := strings.Cut(name, PartInfix)
	parsed, err := strconv.ParseUint(offsetText, 10, 63)
	if err != nil {
		return name, 0
	}
	return joinedName, int64(parsed)
}

// GetBackupPolicy classifies a file by its slash-separated path in a data directory or a backup.
func GetBackupPolicy(path string) BackupPolicy {
	joinedPath, _ := ParsePartName(path)
	if index := slices.IndexFunc(contentRules, func(rule contentRule) bool { return rule.pattern.MatchString(joinedPath) }); index >= 0 {
		return contentRules[index].policy
	}
	return PolicyUnknown
}
