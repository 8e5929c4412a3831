// Package memo caches the results of pure functions. In a simulation a dozen nodes of one
// process verify the same signatures and decrypt the same attempts, and only the first has to compute.
package memo

import (
	"bytes"
	"sync"
)

const maxEntryCount = 1 << 13

// Cache is safe for concurrent use. The zero value is empty.
type Cache[V any] struct {
	mutex   sync.Mutex
	entries map[string]V
}

// Get returns the result of compute, which must depend only on the concatenation of keyParts.
// It caches no error.
func (c *Cache[V]) Get(compute func() (V, error), keyParts ...[]byte) (V, error) {
	key := bytes.Join(keyParts, nil)
	c.mutex.Lock()
	value, isCached := c.entries[string(key)]
	c.mutex.Unlock()
	if isCached {
		return value, nil
	}
	value, err := compute()
	if err != nil {
		return value, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil || len(c.entries) >= maxEntryCount {
		c.entries = map[string]V{}
	}
	c.entries[string(key)] = value
	return value, nil
}
