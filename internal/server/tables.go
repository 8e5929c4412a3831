package server

// The alarms about tables follow from certified headers alone. Every server of every group therefore raises them at
// the same block, and they tell no operator more about the count than any member knows.

import (
	"fmt"
	"math/bits"
	"time"

	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// maxTableAlarmAge is the age from which a block raises no alarm, as during a catch-up.
const maxTableAlarmAge = time.Minute

// tableAlarms are raised once minCount of the last 64 tables have a state. Admission answers an overflow within a
// few rounds, so a lasting flood overflows only two or three tables in 36; see journal/flood-alarm.md.
var tableAlarms = [...]struct {
	state       ledger.TableState
	minCount    int
	kind        telemetry.AlarmKind
	description string
}{
	{ledger.TableOverflowed, 2, telemetry.AlarmOverflowedTables, "overflowed: members post more than a table holds, or claim to"},
	{ledger.TableDamaged, 4, telemetry.AlarmDamagedTables, "were damaged: members jam them, or a server corrupts its sum"},
	{ledger.TableShort, 4, telemetry.AlarmShortTables, "held too few attempts: members claim more than they write"},
	// After a restart of all members, up to 32 named rounds are muted.
	{ledger.TableMuted, 48, telemetry.AlarmTooFewParticipants, "carried no entry: most members restart, or get their blocks too late to write"},
}

// tableHistory has bit i of element k set if the table i blocks ago had the state of tableAlarms[k].
type tableHistory [len(tableAlarms)]uint64

// addHeader calls raise for the alarm that header starts or renews. A table that damage has left without any
// attempt starts it at once.
func (h *tableHistory) addHeader(header *ledger.Header, raise func(kind telemetry.AlarmKind, message string)) {
	for index, alarm := range tableAlarms {
		if h[index] <<= 1; header.Table != alarm.state {
			continue
		}
		h[index] |= 1
		if count := bits.OnesCount64(h[index]); count >= alarm.minCount || header.Table == ledger.TableDamaged && header.EntryCount == 0 {
			raise(alarm.kind, fmt.Sprintf("%d of the 64 tables up to round %d %s; each member may now make %.2g writes a round",
				count, header.Round, alarm.description, float64(header.GetRate())/ledger.ProbabilityOne))
		}
	}
}

// checkTable follows each block.
func (s *Server) checkTable(header *ledger.Header) {
	s.diagnostics.tables.addHeader(header, func(kind telemetry.AlarmKind, message string) {
		if s.clock.Now().Sub(s.tip.Configuration.RoundStart(header.Round)) < maxTableAlarmAge+ledger.MaxNamedDistance*s.tip.Configuration.Parameters.RoundDuration {
			s.recorder.RaiseAlarm(kind, telemetry.UnknownGroup, message)
		}
	})
}
