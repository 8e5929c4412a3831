package httpserver

import (
	"crypto/tls"
	"sync"
	"time"
)

// reloadInterval is the longest time for which a replaced certificate stays in use.
const reloadInterval = time.Second

// NewTLSConfig returns a configuration that follows renewals of the certificate without a
// restart. It keeps the previous certificate while load fails.
func NewTLSConfig(load func() (tls.Certificate, error)) (*tls.Config, error) {
	first, err := load()
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	current, loadTime := &first, time.Now()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadTime) >= reloadInterval {
			loadTime = time.Now()
			if renewed, err := load(); err == nil {
				current = &renewed
			}
		}
		return current, nil
	}}, nil
}
