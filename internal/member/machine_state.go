package member

import (
	"errors"
	"strings"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/subscription"
	"meridian.example/meridian/internal/member/private/writer"
)

// delta is a change of everything that the machines share.
type delta struct {
	Outbox        *outbox.Delta `cbor:"1,keyasint,omitempty"`
	Subscriptions []byte        `cbor:"2,keyasint,omitempty"`
}

type summary struct {
	_             struct{} `cbor:",toarray"`
	Outbox        outbox.Summary
	Subscriptions subscription.Revision
}

// sharedState implements replication.State.
type sharedState struct {
	getWriter     func() *writer.Writer
	subscriptions *subscription.Store
}

func (s sharedState) Summarize() ([]byte, error) {
	box, err := s.getWriter().Summarize()
	revision, revisionErr := s.subscriptions.GetRevision()
	return codec.Marshal(summary{Outbox: box, Subscriptions: revision}), errors.Join(err, revisionErr)
}

func (s sharedState) Export(encoded []byte) (_ []byte, isComplete bool, err error) {
	var known summary
	var exported delta
	if err = codec.Unmarshal(encoded, &known); err == nil {
		exported.Outbox, isComplete, err = s.getWriter().Export(&known.Outbox)
	}
	if isComplete && err == nil {
		exported.Subscriptions, err = s.subscriptions.Export(known.Subscriptions)
	}
	return codec.Marshal(exported), isComplete, err
}

func (s sharedState) CheckIncludes(encodedSummary, pendingDelta []byte) error {
	var known summary
	var pending delta
	err := codec.Unmarshal(encodedSummary, &known)
	if err == nil && len(pendingDelta) > 0 {
		err = codec.Unmarshal(pendingDelta, &pending)
	}
	if err != nil {
		return err
	}
	return errors.Join(s.getWriter().CheckIncludes(&known.Outbox, pending.Outbox), s.subscriptions.CheckIncludes(known.Subscriptions, pending.Subscriptions))
}

func (s sharedState) Merge(encoded []byte) error {
	var merged delta
	err := codec.Unmarshal(encoded, &merged)
	if err == nil && merged.Outbox != nil {
		err = s.getWriter().Merge(merged.Outbox)
	}
	if err == nil && merged.Subscriptions != nil {
		err = s.subscriptions.Merge(merged.Subscriptions)
	}
	return err
}

// isDiverged compares texts, because only those cross the link.
func isDiverged(err error) bool {
	return strings.Contains(err.Error(), outbox.ErrDiverged.Error()) || strings.Contains(err.Error(), subscription.ErrDiverged.Error())
}
