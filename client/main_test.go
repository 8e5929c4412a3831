package client_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
)

// TestMain starts the node of the examples.
func TestMain(m *testing.M) {
	cluster := apitest.NewCluster()
	defer cluster.Close()
	token := must.Get(os.CreateTemp("", "meridian-token-"))
	defer os.Remove(token.Name())
	must.Get(token.WriteString(apitest.Token))
	must.Succeed(errors.Join(token.Close(), os.Setenv("MERIDIAN_TOKEN_FILE", token.Name()), os.Setenv("MERIDIAN_URL", cluster.StartNode(0).Server.URL)))
	finished := make(chan int)
	go func() { finished <- m.Run() }()
	for rounds := time.Tick(50 * time.Millisecond); ; {
		select {
		case <-rounds:
			cluster.SaveQueuedEntries()
		case <-finished:
			return
		}
	}
}
