package submission

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

// ErrFinished reports a call of [Prepared.Finish] after an earlier one, or after Erase.
var ErrFinished = errors.New("submission: already finished or erased")

// Prepared is a member's submission for one round. It must stay in memory, and is
// not safe for concurrent use.
type Prepared struct {
	round     Round
	member    uint32
	allowance int
	slots     [ledger.MaxWriteCount]cell.Slot
	proofSeed [32]byte
	canFinish bool
	early     [dpf.GroupCount][]byte
	// Until Finish, late[0] holds the masks of the write, and the others are nil.
	late [dpf.GroupCount][]byte
}

// Prepare creates the early parts of member's submission of allowance writes. It
// depends on no entry, and reads 32 bytes from random.
//
// entropy must hold a secret of the member, the wall clock and the tip of its chain.
// Every secret of the submission derives from all arguments together, so none is
// predictable or repeats unless both random and entropy fail.
func Prepare(round Round, member uint32, allowance int, entropy []byte, random io.Reader) (*Prepared, error) {
	parameters, geometry := round.Configuration.Parameters, round.GetGeometry()
	if allowance < 1 || allowance > parameters.WriteCount {
		return nil, fmt.Errorf("submission: allowance is %d, expected 1 to %d", allowance, parameters.WriteCount)
	}
	context := round.GetShareContext(member)
	source, err := deriveSource(context, allowance, entropy, random)
	if err != nil {
		return nil, err
	}
	defer eraseSource(source)

	p := &Prepared{round: round, member: member, allowance: allowance, canFinish: true}
	_, _ = source.Read(p.proofSeed[:]) // ChaCha8.Read never fails.
	var indices [ledger.MaxWriteCount]dpf.Slot
	defer clear(indices[:])
	for write := range allowance {
		p.slots[write] = cell.Slot(source.Uint64())
		indices[write] = ConvertSlot(GetCellGeometry(parameters), p.slots[write])
	}
	for group := range p.early {
		p.early[group] = node.AcquireBuffer(GetEarlySize(parameters))
	}
	p.late[0] = node.AcquireBuffer(GetLateSize(parameters))
	if err := dpf.Generate(geometry, context, indices[:allowance], source, dpf.Parts{Early: p.early, Late: splitLatePart(p.late[0]).write}); err != nil {
		p.Erase()
		return nil, err
	}
	return p, nil
}

func deriveSource(c dpf.Context, allowance int, entropy []byte, random io.Reader) (*rand.ChaCha8, error) {
	if len(entropy) == 0 {
		return nil, errors.New("submission: entropy is empty")
	}
	var seed [32]byte
	defer clear(seed[:])
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("submission: read %d bytes from random: %w", len(seed), err)
	}
	numbers := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{byte(allowance)}, c.Round), c.Member)
	return rand.NewChaCha8(ledger.ComputeHash("submission/early-seed", seed[:], entropy, c.LedgerID[:], c.ConfigurationHash[:], numbers)), nil
}

func eraseSource(source *rand.ChaCha8) { *source = rand.ChaCha8{} }

// GetEarlyParts returns the early part of each group. The parts are read-only, and
// valid until Erase. After a failover, the member sends the same bytes again.
func (p *Prepared) GetEarlyParts() [dpf.GroupCount][]byte { return p.early }

// GetAllowance returns the number of writes that p declares.
func (p *Prepared) GetAllowance() int { return p.allowance }

// Finish returns the late part of each group, which writes the first usedCount of
// attempts. Those are encrypted under keys, and attempts has at least an element for each declared
// write. The parts are read-only, and valid until Erase. Its branches and memory accesses
// depend neither on attempts nor on a usedCount from 0 to the allowance.
//
// Two late parts for one early part would reveal the written values, so every call
// after the first returns ErrFinished. A snapshot of the machine copies that guard
// too: the caller must also check, on the wall clock, that the round is still open.
func (p *Prepared) Finish(keys attempt.Digest, attempts []attempt.Attempt, usedCount int) (parts [dpf.GroupCount][]byte, err error) {
	if !p.canFinish {
		return parts, ErrFinished
	}
	p.canFinish = false
	if usedCount < 0 || usedCount > p.allowance {
		return parts, fmt.Errorf("submission: usedCount is outside 0 to %d", p.allowance)
	}
	write, format := splitLatePart(p.late[0]).write, p.round.GetFormat()
	var value cell.Cell
	defer clear(value[:])
	for index, slot := range p.slots[:p.allowance] {
		value = format.Encode(&attempts[index], slot)
		dpf.AddValue(write, index, &value, subtle.ConstantTimeLessOrEq(index+1, usedCount))
	}
	digest := dpf.ComputeDigest(p.round.GetGeometry(), p.round.GetShareContext(p.member), p.allowance, write)

	// count.Prove hashes the count and the digest, which covers the values, into its randomness.
	source := rand.NewChaCha8(p.proofSeed)
	defer eraseSource(source)
	clear(p.slots[:])
	clear(p.proofSeed[:])
	proof, shares, err := count.Prove(digest[:], usedCount, p.allowance, source)
	if err != nil {
		return parts, err
	}
	defer clear(shares[:])
	for group := range p.late {
		if group > 0 {
			p.late[group] = node.AcquireBuffer(len(p.late[0]))
			copy(p.late[group], write)
		}
		fields := splitLatePart(p.late[group])
		*fields.keys, *fields.proof, *fields.share = keys, proof, shares[group]
	}
	return p.late, nil
}

// Erase overwrites p and its parts, and makes their memory available for reuse. It is idempotent.
func (p *Prepared) Erase() {
	for group := range dpf.GroupCount {
		node.ReleaseBuffer(p.early[group])
		node.ReleaseBuffer(p.late[group])
	}
	*p = Prepared{}
}
