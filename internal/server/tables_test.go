package server

import (
	"testing"

	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestTableAlarmsNoticeAFloodThatAdmissionKeepsIntermittent(t *testing.T) {
	for _, test := range []struct {
		state ledger.TableState
		// Every period-th table has the state. expectedHeight is that of the first alarm, or 0.
		period, expectedHeight uint64
	}{
		{ledger.TableOverflowed, 1, 2}, {ledger.TableOverflowed, 36, 72}, {ledger.TableOverflowed, 64, 0},
		{ledger.TableDamaged, 1, 4}, {ledger.TableDamaged, 20, 80}, {ledger.TableShort, 22, 0},
		{ledger.TableMuted, 1, 48}, {ledger.TableMuted, 2, 0},
	} {
		var history tableHistory
		var alarmHeight uint64
		for height := uint64(1); height < 300 && alarmHeight == 0; height++ {
			header := ledger.Header{Height: height, Table: ledger.TableDecoded, EntryCount: 1}
			if height%test.period == 0 {
				header.Table = test.state
			}
			history.addHeader(&header, func(telemetry.AlarmKind, string) { alarmHeight = height })
		}
		testutil.RequireEqual(t, "height of the first alarm about "+test.state.String(), alarmHeight, test.expectedHeight)
	}
}
