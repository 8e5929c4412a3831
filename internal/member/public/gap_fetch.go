package public

import "meridian.example/meridian/internal/protocol/catchup"

// gapFetcher gets the blocks below the tip that the ledger copy lacks.
type gapFetcher struct{ *catchup.Backfiller }

func newGapFetcher(n *Node) *gapFetcher {
	return &gapFetcher{catchup.NewBackfiller(catchup.BackfillerOptions{
		Host: n.options.Host, Seed: n.GetSeed(), ListResponsive: n.links.listResponsiveReplicas, GetGap: n.chain.getGap, Apply: n.chain.addBlock,
	})}
}
