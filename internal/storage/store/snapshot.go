package store

import (
	"encoding/json"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// snapshotInterval is the number of changes between two snapshots of the
// configuration. Open applies only the later ones, each of which takes time in
// proportion to the roster.
const snapshotInterval = 16

func (s *Store) getSnapshotName() string { return s.prefix + "configuration.snapshot" }

// updateSnapshot overwrites the snapshot when one is due. It is derived data, so
// the write need not be atomic or durable.
func (s *Store) updateSnapshot() error {
	configuration := s.tip.Configuration
	if configuration.Sequence/snapshotInterval == s.snapshotSequence/snapshotInterval {
		return nil
	}
	encoded, err := json.Marshal(configuration)
	s.snapshotSequence = configuration.Sequence
	if err != nil || len(encoded) > snapshotFormat.MaxPayloadSize {
		return err
	}
	return vfs.WriteFile(s.directory, s.getSnapshotName(), snapshotFormat.Append(nil, configuration.Sequence, encoded))
}

// loadSnapshot skips the transitions up to the snapshot, if it is intact and their
// configuration hashes link it to the genesis. They were verified when stored.
func (r *recovery) loadSnapshot() {
	data, err := vfs.ReadFile(r.directory, r.getSnapshotName())
	if err != nil {
		return
	}
	configuration := new(ledger.Configuration)
	if stored, err := snapshotFormat.Decode(data); err != nil || json.Unmarshal(stored.Payload, configuration) != nil {
		return
	}
	r.options.Genesis.ApplyTrust(configuration)
	var linked []*ledger.Block
	hash := r.position.Configuration.Hash()
	for _, candidate := range r.candidates {
		header := &candidate.Header
		if header.ConfigurationHash != hash {
			continue
		}
		if linked, hash = append(linked, candidate), header.NextConfigurationHash; hash == configuration.Hash() {
			r.position, r.transitions, r.snapshotSequence = r.getTipAfter(header, configuration), linked, configuration.Sequence
			return
		}
	}
}
