// Package submissiontest builds the submissions of honest and dishonest members.
// It is for tests only; production code must not import it.
package submissiontest

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/protocol/submission"
)

// Parts holds each group's early and late part of one submission.
type Parts struct{ Early, Late [dpf.GroupCount][]byte }

// Author builds the submissions of one member in one round. Unless a method says
// otherwise, a submission declares Allowance writes.
type Author struct {
	Round     submission.Round
	Member    uint32
	Allowance int
	// Keys identifies the session keys that the submission names.
	Keys attempt.Digest
	// Context is nil, or has the digest Keys.
	Context *attempt.Context
	Random  io.Reader
}

// draft is the content of a submission under construction.
type draft struct {
	source       *rand.ChaCha8
	points       []dpf.Point
	claimedCount int
	hasBadProof  bool
}

// BuildHonest returns a valid submission that writes attempts.
func (a Author) BuildHonest(attempts []attempt.Attempt) (Parts, error) {
	return a.BuildFalseCount(attempts, len(attempts))
}

// BuildFalseCount returns a submission that writes attempts and claims claimedCount
// writes, from 0 to Allowance. The groups accept it.
func (a Author) BuildFalseCount(attempts []attempt.Attempt, claimedCount int) (Parts, error) {
	return a.buildParts(func(d *draft) {
		d.claimedCount = claimedCount
		format := a.Round.GetFormat()
		for index := range attempts {
			slot := cell.Slot(d.source.Uint64())
			d.points = append(d.points, dpf.Point{Slot: submission.ConvertSlot(format.Geometry, slot), Value: format.Encode(&attempts[index], slot)})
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

// BuildBadProof returns a submission whose count proof parses and fails verification.
func (a Author) BuildBadProof() (Parts, error) {
	return a.buildParts(func(d *draft) { d.hasBadProof = true })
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
	return dpf.Statement{Geometry: a.Round.GetGeometry(), Context: a.Round.GetShareContext(a.Member), Allowance: a.Allowance}
}

// buildParts encodes a submission without writes after edit has changed it.
func (a Author) buildParts(edit func(*draft)) (parts Parts, err error) {
	var seed [32]byte
	if _, err := io.ReadFull(a.Random, seed[:]); err != nil {
		return parts, fmt.Errorf("submissiontest: read %d bytes from Random: %w", len(seed), err)
	}
	d := &draft{source: rand.NewChaCha8(seed)}
	edit(d)
	if len(d.points) > a.Allowance {
		return parts, fmt.Errorf("submissiontest: %d writes, expected at most %d", len(d.points), a.Allowance)
	}
	points := slices.Concat(d.points, make([]dpf.Point, a.Allowance-len(d.points)))
	shares, err := dpftest.GenerateParts(a.Round.GetGeometry(), a.Round.GetShareContext(a.Member), points, d.source)
	if err != nil {
		return parts, err
	}
	return a.appendCount(Parts(shares), d)
}

// appendCount appends the keys, the count proof and a count share to each late part of a write. Groups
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
		parts.Late[group] = slices.Concat(parts.Late[group], a.Keys[:], proof[:], shares[group][:])
	}
	return parts, nil
}
