package admission

import (
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/ledger"
)

// This file is a round-level queueing simulation around the production decoder
// and admission rule. Times are in rounds, which last one second by default.

const (
	memberCount = 6000
	peakRate    = 40
	// eventRound is the round in which a scenario's disturbance starts.
	eventRound = 20
	// firstQuietMember is the first member that posts less than once in 4 s at peakRate.
	firstQuietMember = 17
	// meanDecoyRate is the decoys per round of all members together.
	meanDecoyRate = 2.5
	// foreignEntryIndex marks the attempts of jammers and decoys.
	foreignEntryIndex = -1
)

type jamKind int

const (
	// jamGarbage fills one cell of every projection with undecodable bytes.
	jamGarbage jamKind = iota
	// jamValid writes valid ciphertexts, which compete for RoundCapacity.
	jamValid
	// jamPartial writes a different valid value to every projection.
	jamPartial
	// jamIntermittent is jamGarbage only while the allowance is at least 4.
	jamIntermittent
	// jamDisjoint is jamGarbage by jammers that agree on distinct cells.
	jamDisjoint
)

type scenario struct {
	roundCount int
	// rate is the mean of the Poisson arrivals per round, with Zipf 1.0 authors.
	rate float64
	// rateAfterEvent, if not zero, replaces rate from eventRound on.
	rateAfterEvent float64
	// The last burstMemberCount members each submit burstSize entries for eventRound.
	burstMemberCount, burstSize int
	// From eventRound on, rounds are void, or their table is all garbage.
	voidRoundCount, spoiledRoundCount int
	// After the void rounds, emptyRoundCount blocks get no attempts, because the
	// members' attempt windows have closed.
	emptyRoundCount int
	// decoyRate is the mean of the Poisson decoys per round.
	decoyRate float64
	// From eventRound on, jammers use the whole allowance and ignore the probability.
	jammerCount int
	jamKind     jamKind
}

type simulatedEntry struct {
	member       int
	arrivalTime  float64
	attemptCount int
	// savedTime is the send instant of the successful attempt, or +Inf.
	savedTime float64
}

type simulation struct {
	scenario
	parameters ledger.Parameters
	random     *rand.Rand
	// cumulativeWeights is the unnormalized distribution function of authors.
	cumulativeWeights []float64
	schedule          Schedule
	drain             Drain
	backlogs          [memberCount]Backlog
	height            uint64
	context           table.Context
	cells             []byte
	// queues holds, per member, the indices of its unsaved entries, oldest first.
	queues [][]int

	entries []simulatedEntry
	// admissions and queuedCounts have one element per round; index 0 is round 1.
	admissions   []ledger.Admission
	queuedCounts []int
}

func runSimulation(p ledger.Parameters, c scenario, seed uint64) *simulation {
	geometry := table.NewGeometry(p)
	s := &simulation{
		scenario: c, parameters: p, random: rand.New(rand.NewPCG(seed, 0)), schedule: NewSchedule(p),
		context: table.Context{Geometry: geometry}, cells: make([]byte, geometry.TableSize()), queues: make([][]int, memberCount),
	}
	totalWeight := 0.0
	for member := range memberCount {
		totalWeight += 1 / float64(member+1)
		s.cumulativeWeights = append(s.cumulativeWeights, totalWeight)
	}
	savedCount := 0
	for round := 1; round <= c.roundCount; round++ {
		s.addArrivals(round)
		limits, isKnown := s.schedule.Get(uint64(round))
		s.admissions = append(s.admissions, limits)
		if !isKnown {
			limits.Allowance = 1
		}
		if !isDuringEvent(round, c.voidRoundCount) {
			savedCount += s.runRound(round, limits)
		}
		s.queuedCounts = append(s.queuedCounts, len(s.entries)-savedCount)
	}
	return s
}

func isDuringEvent(round, duration int) bool {
	return round >= eventRound && round < eventRound+duration
}

func (s *simulation) addArrivals(round int) {
	addEntry := func(member int, arrivalTime float64) {
		s.queues[member] = append(s.queues[member], len(s.entries))
		s.entries = append(s.entries, simulatedEntry{member: member, arrivalTime: arrivalTime, savedTime: math.Inf(1)})
	}
	rate := s.rate
	if round >= eventRound && s.rateAfterEvent > 0 {
		rate = s.rateAfterEvent
	}
	if round == eventRound {
		for index := range s.burstMemberCount * s.burstSize {
			addEntry(memberCount-1-index/s.burstSize, eventRound-1)
		}
	}
	for offset := s.random.ExpFloat64() / rate; offset < 1; offset += s.random.ExpFloat64() / rate {
		member, _ := slices.BinarySearch(s.cumulativeWeights, s.random.Float64()*s.cumulativeWeights[memberCount-1])
		addEntry(member, float64(round-1)+offset)
	}
}

// runRound produces one block and returns its number of honest entries.
func (s *simulation) runRound(round int, limits ledger.Admission) (savedCount int) {
	s.context.Round = uint64(round)
	clear(s.cells)
	if !isDuringEvent(round, s.voidRoundCount+s.emptyRoundCount) {
		s.writeHonestEntries(limits)
		s.writeDecoys(limits)
	}
	if round >= eventRound && (s.jamKind != jamIntermittent || limits.Allowance >= 4) {
		for writeIndex := range s.jammerCount * int(limits.Allowance) {
			s.writeJam(writeIndex)
		}
	}
	if isDuringEvent(round, s.spoiledRoundCount) {
		for offset := 0; offset < len(s.cells); offset += dpf.CellSize {
			binary.BigEndian.PutUint64(s.cells[offset:], s.random.Uint64())
		}
	}
	result := table.Decode(s.context, s.cells)
	decodedCount := len(result.Ciphertexts)
	for _, index := range s.random.Perm(decodedCount)[:min(decodedCount, s.parameters.RoundCapacity)] {
		if entryIndex := int(int32(binary.BigEndian.Uint32(result.Ciphertexts[index]))); entryIndex >= 0 {
			entry := &s.entries[entryIndex]
			entry.savedTime = float64(round)
			position := slices.Index(s.queues[entry.member], entryIndex)
			s.queues[entry.member] = slices.Delete(s.queues[entry.member], position, position+1)
			savedCount++
		}
	}
	load := Load{EmptyCellCount: result.EmptyCellCount, UndecodedCellCount: result.UndecodedCellCount, DecodedCount: decodedCount}
	s.height++
	header := &ledger.Header{
		Height: s.height, Round: s.context.Round, ParticipantCount: memberCount, EntryCount: uint32(min(decodedCount, s.parameters.RoundCapacity)),
		Admission: s.schedule.ComputeNext(s.parameters, s.context.Round, load),
	}
	s.schedule, s.drain = s.schedule.Append(header), s.drain.Append(header, s.parameters)
	return savedCount
}

// writeHonestEntries enables each allowed write with the probability, and
// assigns a member's oldest entries to its enabled writes.
func (s *simulation) writeHonestEntries(limits ledger.Admission) {
	for member, queue := range s.queues {
		queue = queue[:s.backlogs[member].GetLimit(s.drain, len(queue), s.random)]
		for write := 0; write < int(limits.Allowance) && len(queue) > 0; write++ {
			if s.random.Uint32N(ledger.ProbabilityOne) >= limits.Probability {
				continue
			}
			s.entries[queue[0]].attemptCount++
			s.writeAttempt(queue[0])
			queue = queue[1:]
		}
	}
}

func (s *simulation) writeDecoys(limits ledger.Admission) {
	if s.decoyRate == 0 {
		return
	}
	mean := s.decoyRate * float64(limits.Probability) / ledger.ProbabilityOne
	for sum := s.random.ExpFloat64(); sum < mean; sum += s.random.ExpFloat64() {
		s.writeAttempt(foreignEntryIndex)
	}
}

func (s *simulation) writeAttempt(entryIndex int) {
	value := s.encodeAttempt(entryIndex)
	for projection := range s.parameters.ProjectionCount {
		s.addValue(&value, projection)
	}
}

func (s *simulation) writeJam(writeIndex int) {
	if cellCount := s.parameters.CellCount; s.jamKind == jamDisjoint {
		for projection := range s.parameters.ProjectionCount {
			binary.BigEndian.PutUint64(s.cells[(projection*cellCount+writeIndex%cellCount)*dpf.CellSize:], s.random.Uint64())
		}
		return
	}
	value := s.encodeAttempt(foreignEntryIndex)
	if s.jamKind == jamGarbage || s.jamKind == jamIntermittent {
		binary.BigEndian.PutUint64(value[:], s.random.Uint64())
	}
	for projection := range s.parameters.ProjectionCount {
		if s.jamKind == jamPartial {
			value = s.encodeAttempt(foreignEntryIndex)
		}
		s.addValue(&value, projection)
	}
}

// encodeAttempt substitutes entryIndex and a nonce for a ciphertext.
func (s *simulation) encodeAttempt(entryIndex int) dpf.Cell {
	ciphertext := binary.BigEndian.AppendUint32(nil, uint32(entryIndex))
	return table.EncodeCell(s.context, binary.BigEndian.AppendUint64(ciphertext, s.random.Uint64()))
}

func (s *simulation) addValue(value *dpf.Cell, projection int) {
	tableIndex := projection*s.parameters.CellCount + table.GetCellIndex(s.context.Geometry, value, projection)
	cell := s.cells[tableIndex*dpf.CellSize:][:dpf.CellSize]
	subtle.XORBytes(cell, cell, value[:])
}

// getGoodput returns the entries saved per round in [firstRound, lastRound].
func (s *simulation) getGoodput(firstRound, lastRound int) float64 {
	savedCount := 0
	for _, entry := range s.entries {
		if entry.savedTime >= float64(firstRound) && entry.savedTime <= float64(lastRound) {
			savedCount++
		}
	}
	return float64(savedCount) / float64(lastRound-firstRound+1)
}

// getLatency returns a quantile of the time from arrival to the successful send
// instant, over the selected entries. Unsaved entries count as +Inf.
func (s *simulation) getLatency(quantile float64, isSelected func(simulatedEntry) bool) float64 {
	var latencies []float64
	for _, entry := range s.entries {
		if isSelected(entry) {
			latencies = append(latencies, entry.savedTime-entry.arrivalTime)
		}
	}
	slices.Sort(latencies)
	return latencies[int(math.Ceil(quantile*float64(len(latencies))))-1]
}

// getP99 covers the members from firstMember on, and leaves 60 rounds for the
// last entries to be saved.
func (s *simulation) getP99(firstMember int) float64 {
	return s.getLatency(0.99, func(entry simulatedEntry) bool {
		return entry.member >= firstMember && entry.arrivalTime < float64(s.roundCount-60)
	})
}

// getSaveTime returns the time from round until all earlier arrivals are saved.
func (s *simulation) getSaveTime(round int) float64 {
	lastSavedTime := 0.0
	for _, entry := range s.entries {
		if entry.arrivalTime < float64(round) {
			lastSavedTime = max(lastSavedTime, entry.savedTime)
		}
	}
	return lastSavedTime - float64(round-1)
}

// getDrainTime returns the time from round until a block leaves no entry unsaved
// that arrived before the preceding round.
func (s *simulation) getDrainTime(round int) float64 {
	for current := round; current <= s.roundCount; current++ {
		if s.getSaveTime(current-1) <= 2 {
			return float64(current - round + 1)
		}
	}
	return math.Inf(1)
}

// getRecoveryTime returns the time from round until a block leaves fewer than
// peakRate entries queued, later arrivals included.
func (s *simulation) getRecoveryTime(round int) float64 {
	index := slices.IndexFunc(s.queuedCounts[round-1:], func(queuedCount int) bool { return queuedCount < peakRate })
	if index < 0 {
		return math.Inf(1)
	}
	return float64(index + 1)
}

func (s *simulation) getRetryPercentage() float64 {
	attemptCount := 0
	for _, entry := range s.entries {
		attemptCount += entry.attemptCount
	}
	savedCount := len(s.entries) - s.queuedCounts[s.roundCount-1]
	return 100 * float64(attemptCount-savedCount) / float64(attemptCount)
}

func (s *simulation) countThrottledRounds() float64 {
	count := 0.0
	for _, limits := range s.admissions {
		if limits != getUnthrottled(s.parameters) {
			count++
		}
	}
	return count
}
