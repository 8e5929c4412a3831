package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// maxRecipientCount bounds the recipients of a scheduled record.
const maxRecipientCount = 3

// selectAPIMembers returns the count busiest authors. It first gives the first and the last
// member lower ranks than those, because their ledger copies are read without the API.
func selectAPIMembers(authorsByRank []int, count int) []int {
	isChecker := func(author int) bool { return author == 0 || author == len(authorsByRank)-1 }
	for rank, nextRank := 0, count; rank < count; rank++ {
		for ; isChecker(authorsByRank[rank]); nextRank++ {
			authorsByRank[rank], authorsByRank[nextRank] = authorsByRank[nextRank], authorsByRank[rank]
		}
	}
	return authorsByRank[:count]
}

// isAPIMember reports whether member posts sealed records through its HTTP API.
func (w *workload) isAPIMember(member int) bool { return slices.Contains(w.apiMembers, member) }

// listRecipients returns the other API members to which the record with index is sealed. With
// an ordering key they depend only on the author.
func (w *workload) listRecipients(index int) []int {
	author := w.arrivals[index].author
	if w.plan.HasAPIOrderingKey {
		index = author
	}
	random := rand.New(rand.NewPCG(w.plan.Seed, uint64(index)))
	others := slices.DeleteFunc(slices.Clone(w.apiMembers), func(member int) bool { return member == author })
	random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:1+random.IntN(min(maxRecipientCount, len(others)))]
}

// generateEvent returns a shipping event in the EPCIS 2.0 format, of about 0.9 to 1.6 KB.
func generateEvent(random *rand.Rand, eventTime time.Time) []byte {
	shipper, consignee := random.IntN(1e7), random.IntN(1e7)
	pallets := make([]string, 1+random.IntN(20))
	for index := range pallets {
		pallets[index] = fmt.Sprintf(`"urn:epc:id:sscc:%07d.%010d"`, shipper, random.Int64N(1e10))
	}
	return fmt.Appendf(nil, `{"eventID":"ni:///sha-256;%016x%016x%016x%016x?ver=CBV2.0","type":"ObjectEvent","action":"OBSERVE",`+
		`"bizStep":"shipping","disposition":"in_transit","eventTime":%q,"eventTimeZoneOffset":"+00:00","epcList":[%s],`+
		`"bizTransactionList":[{"type":"po","bizTransaction":"urn:epcglobal:cbv:bt:%013d:PO%08d"},`+
		`{"type":"bol","bizTransaction":"urn:epcglobal:cbv:bt:%013d:BL%09d"}],`+
		`"sensorElementList":[{"sensorReport":[{"type":"Temperature","value":%.1f,"uom":"CEL"}]}],`+
		`"readPoint":{"id":"urn:epc:id:sgln:%07[12]d.00001.12"},"bizLocation":{"id":"urn:epc:id:sgln:%07[12]d.00001.0"},`+
		`"sourceList":[{"type":"owning_party","source":"urn:epc:id:pgln:%07[12]d.00000"}],`+
		`"destinationList":[{"type":"owning_party","destination":"urn:epc:id:pgln:%07[13]d.00000"}]}`,
		random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), eventTime.UTC().Format(time.RFC3339Nano), strings.Join(pallets, ","),
		random.Int64N(1e13), random.IntN(1e8), random.Int64N(1e13), random.IntN(1e9), 2+6*random.Float64(), shipper, consignee)
}

// generateEndMarker returns the public entry that an API member posts once its records are
// saved. Other members cannot recognize those records, so they wait for this entry.
func (w *workload) generateEndMarker(member int) []byte {
	return fmt.Appendf(nil, "end of the records of member %d in the run of %d", member, w.startTime.UnixNano())
}
