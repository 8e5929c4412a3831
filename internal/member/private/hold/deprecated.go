package hold

import "meridian.example/meridian/ledger"

// ObserveHeader is ObserveBlock with the default parameters.
func (r *Rule) ObserveHeader(header *ledger.Header, participation Participation) bool {
	return r.ObserveBlock(header, participation, new(ledger.DefaultParameters()))
}
