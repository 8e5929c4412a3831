// Package submissiontest builds the submissions of honest and dishonest members.
// It is for tests only; production code must not import it.
package submissiontest

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/protocol/submission"
)

// Parts holds each group's early and late part of one submission.
type Parts struct{ Early, Late [dpf.GroupCount][]byte }

// Author builds the submissions of one member in one round. Unless a method says
// otherwise, a submission declares Allowance writes and carries valid decoys.
type Author struct {
	Round     submission.Round
	Member    uint32
	Allowance int
	Random    io.Reader
}

// draft is the content of a submission under construction.
type draft struct {
	source         *rand.ChaCha8
	points, decoys []dpf.Point
	claimedCount   int
	hasBadProof    bool
}

// BuildHonest returns a valid submission that writes ciphertexts.
func (a Author) BuildHonest(ciphertexts [][]byte) (Parts, error) {
	return a.BuildFalseCount(ciphertexts, len(ciphertexts))
}

// BuildFalseCount returns a submission that writes ciphertexts and claims claimedCount
// writes, from 0 to Allowance. The groups accept it.
func (a Author) BuildFalseCount(ciphertexts [][]byte, claimedCount int) (Parts, error) {
	return a.buildParts(func(d *draft) {
		d.claimedCount = claimedCount
		for _, ciphertext := range ciphertexts {
			slot := table.GenerateSlot(a.Round.GetGeometry(), d.source)
			d.points = append(d.points, dpf.Point{Slot: slot, Value: table.EncodeCell(a.Round.GetTableContext(), slot, ciphertext)})
		}
	})
}

// BuildGarbage returns a submission that writes random bytes to Allowance random slots.
// The groups accept it.
func (a Author) BuildGarbage(claimedCount int) (Parts, error) {
	return a.buildParts(func(d *draft) {
		d.claimedCount, d.points = claimedCount, dpftest.GeneratePoints(a.Round.GetGeometry(), a.Allowance, d.source)
	})
}

// BuildPoints returns a submission that writes at most Allowance points. The groups accept it.
func (a Author) BuildPoints(points []dpf.Point, claimedCount int) (Parts, error) {
	return a.buildParts(func(d *draft) { d.claimedCount, d.points = claimedCount, points })
}

// BuildGarbageDecoys returns a submission whose decoys are random bytes instead of
// attempts. The groups accept it.
func (a Author) BuildGarbageDecoys() (Parts, error) {
	return a.buildParts(func(d *draft) { d.decoys = dpftest.GeneratePoints(a.Round.GetGeometry(), len(d.decoys), d.source) })
}

// BuildBadProof returns a submission whose count proof parses and fails verification.
func (a Author) BuildBadProof() (Parts, error) {
	return a.buildParts(func(d *draft) { d.hasBadProof = true })
}

// BuildBadDecoy returns a submission with a decoy that passes the local checks and
// fails the audit. It returns an error unless Member is a supplier in Round.
func (a Author) BuildBadDecoy() (Parts, error) {
	c, _ := dpftest.FindCase("decoy-all-cells-random")
	return a.BuildMalformed(c)
}

// ListCases returns the arguments that BuildMalformed accepts.
func (a Author) ListCases() []dpftest.Case {
	return dpftest.ListCases(a.getStatement())
}

// BuildMalformed returns a submission with a valid count proof and the defect c.
func (a Author) BuildMalformed(c dpftest.Case) (Parts, error) {
	parts, err := c.Build(a.getStatement(), a.Random)
	if err != nil {
		return Parts{}, err
	}
	return a.appendCount(Parts(parts), &draft{})
}

func (a Author) getStatement() dpf.Statement {
	return dpf.Statement{
		Geometry: a.Round.GetGeometry(), Context: a.Round.GetShareContext(a.Member),
		Allowance: a.Allowance, DecoyCount: submission.CountDecoys(a.Round, a.Member),
	}
}

// buildParts encodes a submission without writes after edit has changed it.
func (a Author) buildParts(edit func(*draft)) (parts Parts, err error) {
	var seed [32]byte
	if _, err := io.ReadFull(a.Random, seed[:]); err != nil {
		return parts, fmt.Errorf("submissiontest: read %d bytes from Random: %w", len(seed), err)
	}
	d := &draft{source: rand.NewChaCha8(seed)}
	d.decoys, err = submission.GenerateDecoys(a.Round, a.Member, d.source)
	if err != nil {
		return parts, err
	}
	edit(d)
	if len(d.points) > a.Allowance {
		return parts, fmt.Errorf("submissiontest: %d writes, expected at most %d", len(d.points), a.Allowance)
	}
	points := slices.Concat(d.points, make([]dpf.Point, a.Allowance-len(d.points)))
	shares, err := dpftest.GenerateParts(a.Round.GetGeometry(), a.Round.GetShareContext(a.Member), points, d.decoys, d.source)
	if err != nil {
		return parts, err
	}
	return a.appendCount(Parts(shares), d)
}

// appendCount appends the count proof and a count share to each late part of a write. Groups
// with different digests get different proofs, so that only the audit finds the difference.
func (a Author) appendCount(parts Parts, d *draft) (Parts, error) {
	var (
		provedDigest [32]byte
		proof        count.Proof
		shares       [dpf.GroupCount]count.Share
		err          error
	)
	for group := range parts.Late {
		late, pointCount := make([]byte, a.Round.GetGeometry().GetLateSize()), a.Allowance
		copy(late, parts.Late[group])
		if early := parts.Early[group]; len(early) > 1 {
			pointCount = min(max(1, int(early[1])), a.Allowance)
		}
		digest := dpf.ComputeDigest(a.Round.GetGeometry(), a.Round.GetShareContext(a.Member), pointCount, late)
		if d.hasBadProof {
			digest[0] ^= 1
		}
		if digest != provedDigest {
			provedDigest = digest
			proof, shares, err = count.Prove(digest[:], d.claimedCount, pointCount, a.Random)
		}
		if err != nil {
			return Parts{}, err
		}
		parts.Late[group] = slices.Concat(parts.Late[group], proof[:], shares[group][:])
	}
	return parts, nil
}
