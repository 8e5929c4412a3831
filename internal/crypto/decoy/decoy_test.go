package decoy

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/gf128"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

const groupCount = 3

var (
	testRound     = attempt.Round{Number: 3}
	smallGeometry = cell.Geometry{ProjectionCount: 1, CellCount: 8}
)

// committee runs three parties in lockstep.
type committee struct {
	plan    *Plan
	format  *cell.Format
	step    int
	parties [groupCount]*Party
	sent    [groupCount]Messages
	decoys  [groupCount]*Decoys
	errs    [groupCount]error
}

// getPairSeed returns the seed of group and its previous group.
func getPairSeed(seed, group int) [32]byte { return [32]byte{byte(seed), byte(group % groupCount)} }

func newCommittee(g cell.Geometry, attemptCount, seed int) *committee {
	c := &committee{plan: must.Get(NewPlan(g, attemptCount)), format: must.Get(cell.NewFormat(g, testRound))}
	for group := range c.parties {
		c.parties[group], c.sent[group] = NewParty(c.plan, c.format, group, [SideCount][32]byte{getPairSeed(seed, group), getPairSeed(seed, group+1)})
	}
	return c
}

// runSteps calls intercept before each step is delivered, until a step fails or all have run.
func (c *committee) runSteps(intercept func()) *committee {
	for ; c.step < c.plan.GetStepCount(); c.step++ {
		if intercept != nil {
			intercept()
		}
		sent := c.sent
		for group, party := range c.parties {
			c.sent[group], c.decoys[group], c.errs[group] = party.Advance(Messages{sent[(group+2)%groupCount][Next], sent[(group+1)%groupCount][Previous]})
		}
		if errors.Join(c.errs[:]...) != nil {
			break
		}
	}
	return c
}

// listCells reconstructs the decoys from the parties' inputs, with tags by the public rule.
func (c *committee) listCells() (cells []cell.Cell) {
	for index := range c.plan.attemptCount {
		var encoded []byte
		for w := range cell.ElementCount {
			encoded = gf128.Append(encoded, c.parties[0].wires[w][Next][index].Add(c.parties[1].wires[w][Next][index]).Add(c.parties[2].wires[w][Next][index]))
		}
		encoded = gf128.Append(encoded, gf128.Element{})
		cells = append(cells, c.format.Encode((*attempt.Attempt)(encoded), cell.GetSlot((*cell.Cell)(encoded))))
	}
	return cells
}

// addBundles returns each group's table with the bundles in the bit set selected.
func (c *committee) addBundles(selected int) (tables [groupCount][]byte) {
	masked := make([]byte, c.plan.countBundles())
	for bundle := range masked {
		masked[bundle] = byte(selected >> bundle & 1)
		for _, decoys := range c.decoys {
			masked[bundle] ^= decoys.GetSecretBits(Next)[bundle]
		}
	}
	for group, decoys := range c.decoys {
		tables[group] = make([]byte, c.plan.geometry.GetTableSize())
		must.Succeed(decoys.AddTo(tables[group], masked))
	}
	return tables
}

func TestTableHoldsExactlyTheSelectedBundles(t *testing.T) {
	for _, cellCount := range []int{8, 16, 24, 32, 40, 64, 120, 128, 136, 256, 264, 512, 1024, 2048, 4088, cell.MaxCellCount} {
		for seed, attemptCount := range []int{1, 6, 21, 21, 21, 300} {
			g := cell.Geometry{ProjectionCount: 1 + (seed+bits.Len(uint(cellCount)))%cell.MaxProjectionCount, CellCount: cellCount}
			if attemptCount*cellCount > 100_000 {
				continue
			}
			c, selected := newCommittee(g, attemptCount, seed), []int{1, 0b101, 0, 0b11111, 0b10110, 0b110011010}[seed]
			cells := c.listCells()
			tables := c.runSteps(nil).addBundles(selected)
			for index, value := range cells {
				for projection := 0; projection < g.ProjectionCount && selected>>selection.GetBundle(index)&1 == 1; projection++ {
					target := tables[0][(projection*cellCount+g.GetCellIndex(cell.GetSlot(&value), projection))*cell.Size:]
					subtle.XORBytes(target, target, value[:])
				}
			}
			if subtle.XORBytes(tables[0], tables[0], tables[1]); !bytes.Equal(tables[0], tables[2]) {
				t.Errorf("%+v, K=%d: the sum is not that of the bundles %b", g, attemptCount, selected)
			}
		}
	}
}

// An undetected error would destroy only decoys, and so show whether their bundle is selected.
func TestEveryErrorIsDetected(t *testing.T) {
	g := cell.Geometry{ProjectionCount: 1, CellCount: 256}
	plan, caseCount := must.Get(NewPlan(g, 2)), 0
	for dishonest := range groupCount {
		for step := range plan.GetStepCount() {
			for recipient := range SideCount {
				for offset := 0; offset < plan.GetMessageSize(step, 1-recipient); offset += gf128.Size {
					// The dishonest group continues both from the changed term, and from the correct one.
					for _, isConsistent := range []bool{false, true} {
						c, byteIndex := newCommittee(g, 2, caseCount), caseCount%gf128.Size
						caseCount++
						c.runSteps(func() {
							if c.step != step {
								return
							}
							c.sent[dishonest][recipient][offset+byteIndex] ^= 1
							if isConsistent && recipient == Previous && step < plan.GetStepCount()-2 {
								gf128.DecodeAll(c.parties[dishonest].ownTerms, c.sent[dishonest][recipient])
							}
						})
						if !errors.Is(errors.Join(c.errs[(dishonest+1)%groupCount], c.errs[(dishonest+2)%groupCount]), ErrVerification) {
							t.Fatalf("group %d changed element %d of step %d to side %d undetected", dishonest, offset/gf128.Size, step, recipient)
						}
					}
				}
			}
		}
	}
	t.Logf("%d errors detected", caseCount)
}

// addError makes group 0 add offset to the element at index of the terms that it has just sent.
func (c *committee) addError(index int, offset gf128.Element) {
	terms := c.parties[0].ownTerms
	terms[index] = terms[index].Add(offset)
	c.sent[0][Previous] = gf128.Append(nil, terms...)
}

func TestErrorsInTwoProductsDoNotCancel(t *testing.T) {
	c := newCommittee(smallGeometry, 2, 1)
	c.runSteps(func() {
		if c.step == len(c.plan.layers)-1 {
			c.addError(len(c.parties[0].ownTerms)-1, gf128.Element{1})
			c.addError(len(c.parties[0].ownTerms)-2, gf128.Element{1})
		}
	})
	testutil.RequireEqual(t, "detection", errors.Is(c.errs[1], ErrVerification) && errors.Is(c.errs[2], ErrVerification), true)
}

// Group 0 adds 1 to the MAC of the operand that is multiplied by the secret bit. Once it knows
// the weights, it cancels the effect on the inner product for one guess of that bit, and
// optionally the effect on a sum of both residuals.
func TestGuessOfASecretBitAlwaysAborts(t *testing.T) {
	for variant := range 4 {
		c := newCommittee(smallGeometry, 1, 1)
		first := c.plan.layers[0]
		testutil.RequireEqual(t, "right operand of the last gate", first.gates[len(first.gates)-1].rights[0], secretBitWire)
		c.runSteps(func() {
			switch c.step {
			case 0:
				c.addError(len(first.authenticated)-1, gf128.Element{1})
			case len(c.plan.layers) + stepInnerProduct:
				weights := newGenerator("decoy/weights", gf128.Append(nil, c.parties[0].openedChallenge)).generateElements(first.elementCount)
				c.addError(0, weights[first.elementCount-1].Multiply(gf128.Element{uint64(variant & 1)}))
				c.addError(0, weights[len(first.authenticated)-1].Multiply(gf128.Element{uint64(variant >> 1)}))
			}
		})
		if !errors.Is(c.errs[1], ErrVerification) || !errors.Is(c.errs[2], ErrVerification) || c.step != len(c.plan.layers)+stepMACCheck {
			t.Errorf("variant %d ends in step %d with %v, expected two failures of the MAC check", variant, c.step, c.errs)
		}
		if c.sent[1][Previous] != nil || c.sent[2][Next] != nil {
			t.Errorf("variant %d: a group opens the product residual after the failure", variant)
		}
	}
}

// A group that knew the challenge or the MAC key before its last terms could cancel its errors.
func TestOpeningsComeFromTheRecipientOfTheTerms(t *testing.T) {
	c := newCommittee(smallGeometry, 1, 1)
	c.runSteps(func() {
		step := c.step - len(c.plan.layers)
		if isOpening := step == stepChallenge || step == stepMACKey; step < stepMACCheck && ((c.sent[0][Next] != nil) != isOpening || (c.sent[0][Previous] != nil) == isOpening) {
			t.Errorf("step %d has the wrong recipients", c.step)
		}
	})
	testutil.RequireSuccess(t, errors.Join(c.errs[:]...))
}

func TestFailureLeavesNothingToUse(t *testing.T) {
	c := newCommittee(smallGeometry, 3, 1)
	inputs := c.parties[1].wires[0]
	c.runSteps(func() {
		if c.step == c.plan.GetStepCount()-1 {
			c.sent[0][Next][0] ^= 1
		}
	})
	messages, decoys, err := c.parties[1].Advance(Messages{make([]byte, checkSize), make([]byte, checkSize)})
	if c.decoys[1] != nil || decoys != nil || messages[Next] != nil || !errors.Is(err, ErrErased) || inputs[Next][0] != (gf128.Element{}) {
		t.Errorf("a party that failed still has decoys or shares, and returns %v", err)
	}
	_, _, err = newCommittee(smallGeometry, 3, 1).parties[0].Advance(Messages{Next: {1}})
	testutil.RequireErrorContains(t, err, "has 1 bytes")
}

func TestDecoysServeOneTable(t *testing.T) {
	c := newCommittee(smallGeometry, 3, 1).runSteps(nil)
	table, words := make([]byte, smallGeometry.GetTableSize()), c.decoys[0].words
	testutil.RequireSuccess(t, c.decoys[0].AddTo(table, []byte{0, 1}))
	testutil.RequireErrorContains(t, c.decoys[1].AddTo(table, []byte{0}), "maskedBundles 1")
	for _, decoys := range c.decoys[:2] {
		testutil.RequireEqual(t, "error of a second use", decoys.AddTo(table, []byte{1, 1}), ErrErased)
	}
	testutil.RequireEqual(t, "largest remaining byte", slices.Max(words), 0)
}

// Without the sharings of zero, a table of one decoy has at most four different cells, which give
// its components away, and a term that multiplies two bits has at most three nonzero bits.
func TestSharesThatLeaveAGroupAreUniform(t *testing.T) {
	c := newCommittee(cell.Geometry{ProjectionCount: 2, CellCount: 8}, 1, 1)
	isSeen := map[[8]byte]bool{{}: true}
	checkWords := func(name string, data []byte) {
		for word := range slices.Chunk(data, 8) {
			if isSeen[[8]byte(word)] {
				t.Fatalf("%s repeats the word %x", name, word)
			}
			isSeen[[8]byte(word)] = true
		}
	}
	c.runSteps(func() {
		if c.step < len(c.plan.layers) {
			checkWords("a layer", c.sent[0][Previous])
		}
	})
	checkWords("the table", c.addBundles(1)[0])
}

func TestInvalidPlansAreRefused(t *testing.T) {
	for _, attemptCount := range []int{0, MaxAttemptCount + 1} {
		_, err := NewPlan(smallGeometry, attemptCount)
		testutil.RequireErrorContains(t, err, "attemptCount is")
	}
	_, err := NewPlan(cell.Geometry{ProjectionCount: 3, CellCount: 132}, 160)
	testutil.RequireErrorContains(t, err, "multiple of 8")
}

// TestVectors pins the messages. Pair seed g is that of the groups g-1 and g.
func TestVectors(t *testing.T) {
	c := newCommittee(cell.Geometry{ProjectionCount: 2, CellCount: 256}, 3, 7)
	text := fmt.Appendf(nil, "round %x\nprojection_count 2\ncell_count 256\nattempt_count 3\nselected_bundles 1\n", testRound.Encode())
	for group := range groupCount {
		text = fmt.Appendf(text, "pair_seed %x\n", getPairSeed(7, group))
	}
	c.runSteps(func() {
		text = fmt.Appendf(text, "sha256_of_step_%d_from_group_0 %x\n", c.step, sha256.Sum256(slices.Concat(c.sent[0][:]...)))
	})
	for _, table := range c.addBundles(0b10) {
		text = fmt.Appendf(text, "sha256_of_table %x\n", sha256.Sum256(table))
	}
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", text)
}

func BenchmarkDecoys(b *testing.B) {
	for attemptCount, cellCount := range map[int]int{160: 128, 640: 512} {
		g := cell.Geometry{ProjectionCount: 3, CellCount: cellCount}
		b.Run(fmt.Sprintf("K=%d/PrepareInThreeGroups", attemptCount), func(b *testing.B) {
			sentSize := 0
			for b.Loop() {
				c := newCommittee(g, attemptCount, 1)
				c.runSteps(func() { sentSize += len(c.sent[0][Previous]) + len(c.sent[0][Next]) })
			}
			b.ReportMetric(float64(sentSize/b.N), "B/group")
		})
		b.Run(fmt.Sprintf("K=%d/AddTo", attemptCount), func(b *testing.B) {
			table := make([]byte, g.GetTableSize())
			for b.Loop() {
				b.StopTimer()
				decoys := newCommittee(g, attemptCount, 1).runSteps(nil).decoys[0]
				masked := bytes.Clone(decoys.GetSecretBits(Next))
				b.StartTimer()
				must.Succeed(decoys.AddTo(table, masked))
			}
		})
	}
}
