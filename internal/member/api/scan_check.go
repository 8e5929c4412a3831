package api

import (
	"cmp"
	"errors"
	"fmt"

	"meridian.example/meridian/internal/member/private/inbox"
)

// scanCheck tells one request whether the archives among components cover the ledger copy.
type scanCheck struct {
	view       nodeView
	components component
	// generations holds the archives' generations at the latest checkScanned.
	generations map[*inbox.Scanner]int
}

func (c *scanCheck) checkScanned() error {
	if err := cmp.Or(c.view.checkOpen(c.components), c.view.checkBranchVerified(c.components)); err != nil {
		return err
	}
	height := c.view.store.Tip().Height
	c.generations = map[*inbox.Scanner]int{}
	for _, scanner := range c.view.listScanners(c.components) {
		c.generations[scanner] = scanner.GetGeneration()
		if progress := scanner.GetProgress(); progress.Height < height {
			return errors.Join(fmt.Errorf("the node has scanned its blocks for records up to height %d of %d", progress.Height, height), progress.Err)
		}
	}
	return nil
}

// takeReset reports, once, that an archive was emptied or rolled back after the latest
// checkScanned, whose result is then void. c may be nil.
func (c *scanCheck) takeReset() bool {
	if c == nil {
		return false
	}
	for scanner, generation := range c.generations {
		if scanner.GetGeneration() != generation {
			c.generations = nil
			return true
		}
	}
	return false
}

func (v nodeView) checkBranchVerified(components component) error {
	for _, scanner := range v.listScanners(components) {
		if progress := scanner.GetProgress(); progress.IsBranchUnverified {
			return errors.Join(fmt.Errorf("the node has yet to verify that its records up to height %d belong to its ledger copy", progress.Height), progress.Err)
		}
	}
	return nil
}

// checkPrefixVerified is checkBranchVerified for the records up to the store's tip.
func (v nodeView) checkPrefixVerified() error {
	for _, scanner := range v.listScanners(componentsAll) {
		if scanner.GetProgress().IsBranchUnverified && !scanner.IsPrefixVerified() {
			return v.checkBranchVerified(componentsAll)
		}
	}
	return nil
}
