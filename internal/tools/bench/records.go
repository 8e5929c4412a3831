package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

const (
	// The first recipients of a workload are customs and the carrier. The others are shippers.
	customsRank, carrierRank, firstShipperRank = 0, 1, 2
	// realRecipientCount recipients run as real members, whose inboxes are checked.
	realRecipientCount = 4
	// sharedOrderingKey is the key of all live records if Plan.HasAPIOrderingKey is set.
	sharedOrderingKey = "shipments"
)

// moveCheckers gives the first and the last member lower ranks than the count busiest
// authors, because their ledger copies are read without the API.
func moveCheckers(authorsByRank []int, count int) {
	for rank, nextRank := 0, count; rank < count; rank++ {
		for ; isChecker(authorsByRank[rank], len(authorsByRank)); nextRank++ {
			authorsByRank[rank], authorsByRank[nextRank] = authorsByRank[nextRank], authorsByRank[rank]
		}
	}
}

// isChecker reports whether member keeps the whole ledger.
func isChecker(member, memberCount int) bool { return member == 0 || member == memberCount-1 }

// assignRoles selects the busiest authors as API members and the least busy ones as
// recipients. In a small roster, a member can have several roles.
func (w *workload) assignRoles(authorsByRank []int) {
	if w.plan.APIMemberCount == 0 {
		return
	}
	moveCheckers(authorsByRank, w.plan.APIMemberCount)
	candidates := slices.DeleteFunc(slices.Clone(authorsByRank), func(member int) bool { return isChecker(member, w.memberCount) })
	w.apiMembers = authorsByRank[:w.plan.APIMemberCount]
	for rank := range max(min(firstShipperRank+w.plan.ShipperCount, len(candidates)), firstShipperRank+1) {
		w.recipients = append(w.recipients, candidates[len(candidates)-1-rank%len(candidates)])
	}
	w.realMembers = slices.Concat(w.apiMembers, w.recipients[:min(realRecipientCount, len(w.recipients))])
	slices.Sort(w.realMembers)
	w.realMembers = slices.Compact(w.realMembers)
}

// isRealMember reports whether member runs as `meridian member`. All its entries are sealed records.
func (w *workload) isRealMember(member int) bool {
	_, isFound := slices.BinarySearch(w.realMembers, member)
	return isFound
}

// getRole names the first role of a real member.
func (w *workload) getRole(member int) string {
	switch {
	case slices.Contains(w.apiMembers, member):
		return "author"
	case member == w.recipients[customsRank]:
		return "customs"
	case member == w.recipients[carrierRank]:
		return "carrier"
	}
	return "shipper"
}

// listRecipients returns the distinct members to which the record with index is sealed.
func (w *workload) listRecipients(index int) []int {
	if w.isSmall(index) {
		return w.recipients[:1]
	}
	shippers := w.recipients[firstShipperRank:]
	recipients := []int{w.recipients[customsRank], w.recipients[carrierRank], shippers[rand.New(rand.NewPCG(w.plan.Seed, uint64(index))).IntN(len(shippers))]}
	slices.Sort(recipients)
	return slices.Compact(recipients)
}

func (w *workload) isSmall(index int) bool {
	return w.plan.HasSmallRecords && !w.arrivals[index].isListed
}

// getOrderingKey returns the ordering key of the sealed record with index, or "" for none.
func (w *workload) getOrderingKey(index int) string {
	switch {
	case w.arrivals[index].isListed:
		return ""
	case w.plan.HasKeyPerRecord:
		return strconv.Itoa(index)
	case w.plan.HasAPIOrderingKey:
		return sharedOrderingKey
	}
	return ""
}

func selectRandomly(random *rand.Rand, values ...string) string {
	return values[random.IntN(len(values))]
}

func generateUUID(random *rand.Rand) string {
	return fmt.Sprintf("%08x-%04x-4%03x-a%03x-%012x", random.Uint32(), random.IntN(1<<16), random.IntN(1<<12), random.IntN(1<<12), random.Int64N(1<<48))
}

func generateContainerNumber(random *rand.Rand) string {
	return fmt.Sprintf("%s%07d", selectRandomly(random, "ABCU", "BRTU", "CNXU", "DLKU", "EMRU", "FGHU"), random.IntN(1e7))
}

// generateSmallRecord returns a gate report of about 100 bytes.
func generateSmallRecord(random *rand.Rand, eventTime time.Time) []byte {
	return fmt.Appendf(nil, `{"id":"%016x","container":%q,"event":%q,"time":%q}`,
		random.Uint64(), generateContainerNumber(random), selectRandomly(random, "GTIN", "GTOT"), eventTime.UTC().Format(time.RFC3339))
}

// generateEvent returns an equipment event with the fields of DCSA Track and Trace, of about 900 bytes.
func generateEvent(random *rand.Rand, eventTime time.Time) []byte {
	eventTime, location := eventTime.UTC(), selectRandomly(random, "NLRTM", "DEHAM", "BEANR", "SGSIN", "CNSHA", "USLAX")
	return fmt.Appendf(nil, `{"eventID":%q,"eventType":"EQUIPMENT","eventClassifierCode":"ACT","eventDateTime":%q,"eventCreatedDateTime":%q,`+
		`"equipmentEventTypeCode":%q,"equipmentReference":%q,"ISOEquipmentCode":%q,"emptyIndicatorCode":%q,`+
		`"transportCall":{"transportCallID":%q,"carrierServiceCode":"FE%d","exportVoyageNumber":"%04dW","UNLocationCode":%q,`+
		`"facilityCode":"%sT%d","facilityTypeCode":"POTE","modeOfTransport":"VESSEL","vessel":{"vesselIMONumber":"9%06d","vesselFlag":%q}},`+
		`"documentReferences":[{"documentReferenceType":"BKG","documentReferenceValue":"BK%010d"},`+
		`{"documentReferenceType":"TRD","documentReferenceValue":"BL%012d"}],`+
		`"references":[{"referenceType":"PO","referenceValue":"PO-%08d"}],"seals":[{"sealNumber":"S%09d","sealSource":"CAR","sealType":"BLT"}]}`,
		generateUUID(random), eventTime.Add(-time.Duration(random.IntN(600))*time.Second).Format(time.RFC3339), eventTime.Format(time.RFC3339),
		selectRandomly(random, "LOAD", "DISC", "GTIN", "GTOT"), generateContainerNumber(random), selectRandomly(random, "22G1", "42G1", "45G1", "45R1"),
		selectRandomly(random, "LADEN", "EMPTY"), generateUUID(random), 1+random.IntN(9), random.IntN(1e4), location,
		location[2:], 1+random.IntN(5), random.IntN(1e6), selectRandomly(random, "PA", "LR", "MH", "SG"),
		random.Int64N(1e10), random.Int64N(1e12), random.IntN(1e8), random.IntN(1e9))
}

// generateEndMarker returns the public entry that a real member posts once its records are
// saved. Other members cannot recognize those records, so they wait for this entry.
func (w *workload) generateEndMarker(member int) []byte {
	return fmt.Appendf(nil, "end of the records of member %d in the run of %d", member, w.startTime.UnixNano())
}
