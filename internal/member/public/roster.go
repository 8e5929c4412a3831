package public

import "meridian.example/meridian/ledger"

// maxRosterLag is the number of missing blocks up to which a header can show that the tip's roster is current.
const maxRosterLag = 2 * maxTipLag

// rosterEvidence is a certified header's statement that the height after height has the configuration with configurationHash.
type rosterEvidence struct {
	height            uint64
	configurationHash ledger.Hash
}

// IsRosterCurrent reports whether the configuration of tip, a result of GetCurrentTip, would be current if the
// node had the blocks of all its headers. Contents wait at a full link, while every group sends each header at once.
func (n *Node) IsRosterCurrent(tip ledger.Tip) bool {
	evidence := n.links.state.Load().roster
	return evidence.height > tip.Height && evidence.height <= tip.Height+maxRosterLag && evidence.configurationHash == tip.Configuration.Hash() &&
		n.checkHeight(n.chain.getState(), heightQuery{height: evidence.height}) == nil
}
