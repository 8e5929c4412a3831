package compressor

// All arithmetic is on integers, so that every platform computes the same probabilities.

const (
	// A probability is that of a 1, in units of 1/probabilityOne.
	probabilityBitCount = 16
	probabilityOne      = 1 << probabilityBitCount
	// A logit is ln(p/(1-p)), in units of about 1/256.
	maxLogit = 2815
	// weightOne is the weight that passes an input unchanged.
	weightOne = 1 << 16

	inputCount = 6
)

// logisticTable maps logit+maxLogit to its probability, and logitTable the upper 12 bits of one back.
var logisticTable, logitTable = buildTables()

func buildTables() (logistic [2*maxLogit + 1]uint16, logits [1 << 12]int16) {
	const one = 1 << 24
	for logit, odds := 0, uint64(one); logit <= maxLogit; logit, odds = logit+1, odds+odds>>8 {
		probability := min(odds<<probabilityBitCount/(odds+one), probabilityOne-1)
		logistic[maxLogit+logit], logistic[maxLogit-logit] = uint16(probability), uint16(probabilityOne-probability)
	}
	index := 0
	for bucket := range logits {
		for index < 2*maxLogit && int(logistic[index]) < bucket<<4+8 {
			index++
		}
		logits[bucket] = int16(index - maxLogit)
	}
	return logistic, logits
}

// counter estimates the probability of one context. Its upper 12 bits are that probability minus a half,
// and the others count its updates, so the zero value predicts nothing.
type counter int16

// updateRates is the inverse of the weight of a new bit, by the count of earlier ones.
var updateRates = [16]int32{65536 * 2 / 3, 65536 * 2 / 5, 65536 * 2 / 7, 65536 * 2 / 9, 65536 / 6, 65536 / 7, 65536 / 8, 65536 / 10, 65536 / 12, 65536 / 14, 65536 / 17, 65536 / 20, 65536 / 24, 65536 / 30, 65536 / 40, 65536 / 64}

func (c counter) getLogit() int32 { return int32(logitTable[(int32(c)>>4+2048)&4095]) }

func (c *counter) update(bit int32) {
	probability, count := int32(*c)>>4, int32(*c)&15
	probability += ((bit*4095-2048-probability)*updateRates[count] + bit*65535) >> 16
	*c = counter(probability<<4 | min(count+1, 15))
}

// mixer weights the logits of the contexts of one decision.
type mixer [inputCount]int32

// codeBit codes one decision with c, and learns from it.
func (m *mixer) codeBit(c *coder, counters *[inputCount]*counter, bit int32) int32 {
	var inputs [inputCount]int32
	var sum int64
	for index, context := range counters {
		inputs[index] = context.getLogit()
		sum += int64(inputs[index]) * int64(m[index])
	}
	probability := int32(logisticTable[maxLogit+min(max(sum/weightOne, -maxLogit), maxLogit)])
	bit = c.codeBit(probability, bit)
	errorValue := (bit<<probabilityBitCount - probability) >> 4
	for index, context := range counters {
		m[index] += (inputs[index]*errorValue + 1<<10) >> 11
		context.update(bit)
	}
	return bit
}
