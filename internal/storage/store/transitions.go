package store

import (
	"bytes"
	"fmt"
	"sort"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// getTransitionsNames returns the two identical files of transitions. There are
// two because a transition cannot be rebuilt once its block is pruned.
func (s *Store) getTransitionsNames() []string {
	return []string{s.prefix + "a.transitions", s.prefix + "b.transitions"}
}

// selectTransitions returns the prefix of transitions up to and including height.
func selectTransitions(transitions []*ledger.Block, height uint64) []*ledger.Block {
	return transitions[:sort.Search(len(transitions), func(index int) bool { return transitions[index].Header.Height > height })]
}

// appendTransition writes block without entries to both files. The result shares
// no memory with block.
func (s *Store) appendTransition(block *ledger.Block) (*ledger.Block, error) {
	frame, err := appendBlockFrame(nil, transitionFormat, block.StripEntries())
	if err != nil {
		return nil, err
	}
	for _, name := range s.getTransitionsNames() {
		if err := vfs.WriteFileAt(s.directory, name, frame, s.transitionsSize); err != nil {
			return nil, err
		}
	}
	s.transitionsSize += int64(len(frame))
	s.hasUnsyncedMetadata = true
	return decodeBlock(frame[framing.HeaderSize:], block.Header.Height)
}

// readTransitionsFiles returns the intact transitions of both files, unverified.
func (s *Store) readTransitionsFiles() (candidates []*ledger.Block, err error) {
	for _, name := range s.getTransitionsNames() {
		data, err := vfs.ReadFile(s.directory, name)
		if vfs.IgnoreNotExist(err) != nil {
			return nil, err
		}
		_, err = transitionFormat.Scan(bytes.NewReader(data), 0, int64(len(data)), func(stored framing.Frame) error {
			block, err := decodeBlock(stored.Payload, stored.Sequence)
			if err == nil {
				candidates = append(candidates, block)
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return candidates, nil
}

// restoreTransitionsFiles rewrites each file that differs from s.transitions.
func (s *Store) restoreTransitionsFiles() error { return s.writeTransitionsFiles(s.transitions) }

func (s *Store) writeTransitionsFiles(transitions []*ledger.Block) (err error) {
	var expected []byte
	for _, transition := range transitions {
		if expected, err = appendBlockFrame(expected, transitionFormat, transition); err != nil {
			return err
		}
	}
	s.transitionsSize = int64(len(expected))
	for _, name := range s.getTransitionsNames() {
		if actual, err := vfs.ReadFile(s.directory, name); vfs.IgnoreNotExist(err) != nil || !bytes.Equal(actual, expected) {
			if err := vfs.ReplaceFile(s.directory, name, expected); err != nil {
				return err
			}
		}
	}
	return nil
}

// blockVerifier authenticates blocks of any height. It keeps only the position
// that it used last, because a configuration of 6,000 members takes about 1 MB.
type blockVerifier struct {
	genesis  *ledger.Genesis
	position ledger.Tip
}

// verifyBlock checks the body of block, and its certificate under the
// configuration that the verified transitions put in force at its height.
func (v *blockVerifier) verifyBlock(block *ledger.Block, transitions []*ledger.Block) error {
	configuration, err := v.findConfiguration(&block.Header, transitions)
	if err != nil {
		return err
	}
	return verifyCertifiedBlock(block, configuration)
}

// findConfiguration returns the one that is in force at header, and that it names.
func (v *blockVerifier) findConfiguration(header *ledger.Header, transitions []*ledger.Block) (_ *ledger.Configuration, err error) {
	transitions = selectTransitions(transitions, header.Height-1)
	expectedHash := v.genesis.Configuration.Hash()
	if len(transitions) > 0 {
		expectedHash = transitions[len(transitions)-1].Header.NextConfigurationHash
	}
	if header.ConfigurationHash != expectedHash {
		return nil, fmt.Errorf("block %d has configuration_hash %s, expected %s", header.Height, header.ConfigurationHash, expectedHash)
	}
	if v.position.Configuration == nil || v.position.Configuration.Sequence > uint64(len(transitions)) {
		v.position = v.genesis.Tip()
	}
	for _, transition := range transitions[v.position.Configuration.Sequence:] {
		if v.position, err = v.position.ApplyTransition(transition); err != nil {
			return nil, err
		}
	}
	return v.position.Configuration, nil
}

func verifyCertifiedBlock(block *ledger.Block, configuration *ledger.Configuration) error {
	if err := block.Certificate.Verify(configuration, block.Header.Hash()); err != nil {
		return fmt.Errorf("block %d: %w", block.Header.Height, err)
	}
	return block.VerifyBody()
}
