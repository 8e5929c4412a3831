package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Authorship is a member's voluntary, transferable proof that it wrote an
// entry. The entry's one-time key and the member's key sign the same digest,
// which covers both keys. So a member cannot claim another's entry, and an
// author cannot attribute its entry to another member.
type Authorship struct {
	MemberName string    `json:"member"`
	MemberKey  PublicKey `json:"member_key"`
	// Statement is free text, such as the verifier's name or challenge.
	Statement       string    `json:"statement"`
	EntrySignature  Signature `json:"entry_signature"`
	MemberSignature Signature `json:"member_signature"`
	// Transitions continue the receipt's checkpoint up to the rotation that
	// introduced MemberKey, if the key is newer than the entry's block.
	Transitions []*Block `json:"transitions,omitempty"`
}

// AddAuthorship discloses the author in the receipt. memberKey is the member's
// key at the entry's block, or a later key whose rotation was among the
// transitions passed to [NewReceipt]. Invalid UTF-8 in statement is replaced
// by U+FFFD, as JSON requires.
func (r *Receipt) AddAuthorship(oneTimeKey, memberKey ed25519.PrivateKey, memberName, statement string) {
	a := &Authorship{MemberName: memberName, MemberKey: GetPublicKey(memberKey), Statement: strings.ToValidUTF8(statement, "\uFFFD")}
	isRotation := func(m Member) bool { return m.Name == memberName && m.PublicKey == a.MemberKey }
	hasRotation := func(b *Block) bool { return slices.ContainsFunc(b.Change.Rotate, isRotation) }
	if index := slices.IndexFunc(r.laterTransitions, hasRotation); index >= 0 {
		a.Transitions = r.laterTransitions[:index+1]
	}
	r.Authorship = a
	digest := r.computeAuthorshipDigest()
	a.EntrySignature, a.MemberSignature = Sign(oneTimeKey, digest), Sign(memberKey, digest)
}

func (r *Receipt) computeAuthorshipDigest() Hash {
	a := r.Authorship
	return ComputeHash("authorship", r.LedgerID[:], r.EntryID[:], []byte(a.MemberName), a.MemberKey[:],
		[]byte(a.Statement), appendCount(nil, len(a.Transitions)))
}

// verifyAuthorship takes the configuration that certified the entry's block and
// the position after that block. A key that was replaced before the block is
// refused, since it may have been replaced because it was stolen.
func (r *Receipt) verifyAuthorship(configuration *Configuration, tip Tip) error {
	a := r.Authorship
	// Member indices are the same in all later configurations.
	index, isFound := configuration.FindMemberByName(a.MemberName)
	if !isFound || !configuration.Members[index].IsActive() {
		return fmt.Errorf("%.80q was not an active member at height %d", a.MemberName, tip.Height)
	}
	latest, err := tip.applyTransitions(a.Transitions)
	if err != nil {
		return err
	}
	if a.MemberKey != configuration.Members[index].PublicKey && a.MemberKey != latest.Configuration.Members[index].PublicKey {
		return fmt.Errorf("member_key %s is not the key of %q at height %d or after height %d", a.MemberKey, a.MemberName, tip.Height, latest.Height)
	}
	if err := r.PublicKey.ValidateSigningKey(); err != nil {
		return err
	}
	digest := r.computeAuthorshipDigest()
	if !r.PublicKey.Verify(digest, a.EntrySignature) {
		return errors.New("entry_signature is invalid")
	}
	if !a.MemberKey.Verify(digest, a.MemberSignature) {
		return errors.New("member_signature is invalid")
	}
	return nil
}
