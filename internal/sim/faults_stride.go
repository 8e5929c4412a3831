package sim

import (
	"bytes"
	"cmp"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// strideRequest stands for overloaded workers, which a few members cannot produce. The
// simulation puts the request into audit lists on their way, and signs them again.
type strideRequest struct {
	// maxShift is the highest shift that was requested so far.
	shift, maxShift uint8
	endTime         time.Duration
	// originals maps the new signatures to the workers' own. It is nil before the first request.
	originals map[ledger.Signature]ledger.Signature
}

func injectStrideRequest(m *machine, endTime time.Duration) bool {
	s, request := m.sim, &m.sim.faults.stride
	request.shift, request.endTime = uint8(1+s.random.IntN(ledger.MaxStrideShift)), s.drawDuration(endTime, s.faults.endTime)
	request.maxShift = max(request.maxShift, request.shift)
	if request.originals == nil {
		request.originals = map[ledger.Signature]ledger.Signature{}
	}
	return true
}

// editFrame returns the body that arrives for a frame that is sent on c.
func (r *strideRequest) editFrame(c *socket, kind node.Kind, body []byte) []byte {
	if r.originals == nil || kind != protocol.KindServerMessage || bytes.HasPrefix(body, heartbeatPrefix) {
		return body
	}
	s, message := c.owner.sim, new(protocol.Message)
	must.Succeed(codec.Unmarshal(body, message))
	if list := message.AuditList; list != nil && s.now < r.endTime {
		configuration := s.chain.configurations[list.ConfigurationSequence]
		tip := ledger.Tip{LedgerID: s.chain.getTip().LedgerID, Configuration: configuration}
		worker, aggregator := protocol.FindIdentity(tip, c.owner.keyring.SigningKeys), protocol.FindIdentity(tip, c.remote.keyring.SigningKeys)
		list.StrideShift = r.shift
		signature := ledger.Sign(worker.Key, list.ComputeHash(tip.LedgerID, configuration, aggregator.Self))
		r.originals[signature], list.Signature = list.Signature, signature
	}
	if verdict := message.Verdict; verdict != nil {
		verdict.ListSignature = cmp.Or(r.originals[verdict.ListSignature], verdict.ListSignature)
	}
	return codec.Marshal(message)
}
