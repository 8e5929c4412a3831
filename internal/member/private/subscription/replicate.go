package subscription

// The machines of one member replicate the whole file. Its frame's sequence counts the changes, so the higher one wins.

import (
	"encoding/json"
	"fmt"
)

// GetVersion returns a number that every change raises, and 0 without a file.
func (s *Store) GetVersion() (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.loadTable()
	return s.version, err
}

// Export returns the file if its version exceeds knownVersion, and otherwise nil.
func (s *Store) Export(knownVersion uint64) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.loadTable(); err != nil || s.version <= knownVersion {
		return nil, err
	}
	return encodeFile(s.version, s.stored), nil
}

// Merge durably replaces the file by data, unless that is no newer.
func (s *Store) Merge(data []byte) error {
	version, merged, err := decodeFile(data)
	if err != nil {
		return fmt.Errorf("decode the subscriptions: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.loadTable(); err != nil || version <= s.version {
		return err
	}
	return s.replaceTable(version, merged, data)
}

func decodeFile(data []byte) (version uint64, decoded table, _ error) {
	frame, err := fileFormat.Decode(data)
	if decoded = (table{}); err == nil {
		err = json.Unmarshal(frame.Payload, &decoded)
	}
	return max(frame.Sequence, 1), decoded, err
}
