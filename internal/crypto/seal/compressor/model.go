package compressor

import (
	_ "embed"
	"math/bits"
	"sync"
)

// dictionary precedes every stream. It holds the vocabulary of DCSA, EPCIS and EDIFACT, and examples with
// random values from which the model learns its weights.
//
//go:embed dictionary.txt
var dictionary []byte

const (
	counterBitCount = 17
	// A byte continues the column of its source if the alignment has columnConfidence.
	columnConfidence = 8
	// outcomeCount is the number of predictions that a column remembers.
	outcomeCount = 5
)

// column describes a byte together with its source, the source of that, and so on. It tells a constant
// part of the records from a random one, and digits from hexadecimal ones.
type column struct {
	// outcomes is a 1 followed by a bit for each of the latest predictions, which is 1 for a miss.
	outcomes uint8
	// classSet has bit c if one of the bytes has class c.
	classSet uint8
}

// extend returns the column of a byte of class actual, whose source has column c.
func (c column) extend(actual, predicted class, miss uint8) column {
	if c.outcomes = c.outcomes<<1 | miss; c.outcomes >= 2<<outcomeCount {
		c.outcomes = c.outcomes&(1<<outcomeCount-1) | 1<<outcomeCount
	}
	if (actual == classDelimiter) != (predicted == classDelimiter) {
		c.classSet = 0
	}
	c.classSet |= 1 << actual
	return c
}

// statistics is the part of a model that has a fixed size.
type statistics struct {
	alignment
	counters      [1 << counterBitCount]counter
	hitMixers     [1 << 6]mixer
	literalMixers [4 << classCount]mixer
	// constantMissRates holds the probability of a miss in a column without one, by its number of
	// outcomes and by whether it is in a number.
	constantMissRates [2 * (outcomeCount + 1)]int32
	// recentMisses has a bit for each of the latest bytes.
	recentMisses uint64
	// word is the hash of the current word, and label that of the last one without a digit.
	word, label uint32
	// wordClassSet has bit c if the current word has a byte of class c.
	wordClassSet uint8
}

// model codes each byte as one decision, whether it equals its source, and after a miss as eight more.
type model struct {
	statistics
	history []byte
	// columns[i] is the column of history[i].
	columns []column
	// decisionCount measures the work since the dictionary.
	decisionCount int
}

var getTrainedModel = sync.OnceValue(func() *model {
	m, discarded := &model{history: []byte{0}, columns: []column{{outcomes: 1}}}, newEncodingCoder()
	for _, mixers := range [][]mixer{m.hitMixers[:], m.literalMixers[:]} {
		for index := range len(mixers) * inputCount {
			mixers[index/inputCount][index%inputCount] = weightOne / 4
		}
	}
	for index := range m.constantMissRates {
		m.constantMissRates[index] = probabilityOne / 32
	}
	for _, value := range dictionary {
		m.codeByte(&discarded, value)
	}
	return m
})

var models = sync.Pool{New: func() any { return new(model) }}

// acquireModel returns a model that has seen only the dictionary. The caller puts it into models.
func acquireModel() *model {
	m, trained := models.Get().(*model), getTrainedModel()
	m.statistics, m.decisionCount = trained.statistics, 0
	m.history, m.columns = append(m.history[:0], trained.history...), append(m.columns[:0], trained.columns...)
	return m
}

// codeByte encodes and returns value, or ignores it and returns the decoded byte.
func (m *model) codeByte(c *coder, value byte) byte {
	predicted, source, miss := m.history[m.source], m.columns[m.source], int32(0)
	if value != predicted {
		miss = 1
	}
	if m.confidence == maxConfidence && source.outcomes > 3 && source.outcomes&(source.outcomes-1) == 0 {
		miss = m.codeConstantMiss(c, source, miss)
	} else {
		miss = m.codeMiss(c, predicted, source, miss)
	}
	if m.decisionCount++; miss == 0 {
		value = predicted
	} else {
		value = m.codeLiteral(c, predicted, source, value)
		m.decisionCount += 8
	}
	kind, next := classes[value], column{outcomes: 1, classSet: 1 << classes[value]}
	if m.confidence >= columnConfidence {
		next = source.extend(kind, classes[predicted], uint8(miss))
	}
	m.history, m.columns, m.recentMisses = append(m.history, value), append(m.columns, next), m.recentMisses<<1|uint64(miss)
	m.advance(m.history)
	if kind != classDelimiter {
		m.word, m.wordClassSet = (m.word+uint32(value)+1)*0x2f0b4a87, m.wordClassSet|1<<kind
	} else if m.wordClassSet != 0 {
		if m.wordClassSet&(1<<classDigit) == 0 {
			m.label = m.word
		}
		m.word, m.wordClassSet = 0, 0
	}
	return value
}

// codeConstantMiss is codeMiss without a mixer. Most bytes of a list take this path.
func (m *model) codeConstantMiss(c *coder, source column, miss int32) int32 {
	rate := &m.constantMissRates[2*(bits.Len8(source.outcomes)-1)+int(source.classSet>>classDigit&1)]
	miss = c.codeBit(*rate, miss)
	*rate = min(max(*rate+(miss<<probabilityBitCount-*rate)>>8, 16), probabilityOne/2)
	return miss
}

// findCounter returns the index of a context. kind, which is below 16, keeps the inputs apart.
func findCounter(kind int, context uint64) uint32 {
	return hashValue(context<<4|uint64(kind), counterBitCount)
}

func (m *model) codeMiss(c *coder, predicted byte, source column, miss int32) int32 {
	outcomes, kind, recent := uint64(source.outcomes), uint64(classes[predicted]), m.recentMisses
	confidence := uint64(bits.Len(uint(m.confidence)))
	var counters [inputCount]*counter
	for index, context := range [inputCount]uint64{
		outcomes | confidence<<8 | recent&1<<12,
		outcomes | kind<<8 | recent&3<<12 | uint64(m.wordClassSet)<<16,
		recent&0xff | confidence<<8 | kind<<12,
		uint64(predicted) | m.lastBytes&0xffff<<8,
		uint64(predicted) | uint64(m.word^m.label*31)<<8,
		outcomes | uint64(m.columns[max(m.source-1, 0)].outcomes)<<8 | recent&1<<16,
	} {
		counters[index] = &m.counters[findCounter(index, context)]
	}
	missCount := uint64(min(bits.OnesCount8(source.outcomes)-1, 3))
	return m.hitMixers[confidence|missCount<<3|recent&1<<5].codeBit(c, &counters, miss)
}

func (m *model) codeLiteral(c *coder, predicted byte, source column, value byte) byte {
	confidence, classSet := uint64(bits.Len(uint(m.confidence))/2), uint64(source.classSet)
	contexts := [inputCount]uint64{
		classSet | confidence<<8 | uint64(m.wordClassSet)<<12,
		uint64(predicted) | classSet<<8 | confidence<<16,
		m.lastBytes & 0xff,
		m.lastBytes & 0xffff,
		m.lastBytes & 0xffffffff,
		uint64(m.word ^ m.label*31),
	}
	weights, coded := &m.literalMixers[confidence<<classCount|classSet], uint32(1)
	for range 2 { // The counters of one context for 4 bits share a cache line.
		var bases [inputCount]uint32
		for index, context := range contexts {
			bases[index] = findCounter(inputCount+index, context<<5|uint64(coded))
		}
		for node := uint32(1); node < 16; value <<= 1 {
			var counters [inputCount]*counter
			for index, base := range bases {
				counters[index] = &m.counters[base^node]
			}
			bit := uint32(weights.codeBit(c, &counters, int32(value>>7)))
			coded, node = coded<<1|bit, node<<1|bit
		}
	}
	return byte(coded)
}
