package lockstep

import (
	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// discardingConnection is a node.Connection without a peer.
type discardingConnection struct{}

func (discardingConnection) Send(...node.Frame) {}
func (discardingConnection) Close()             {}

// DeliverToSelf passes message to server id as one that it sent to itself. Such
// messages cross no connection, so filters cannot edit them. Filters must not call it.
func (c *Cluster) DeliverToSelf(id ledger.ServerID, message protocol.Message) {
	s := c.Servers[id]
	handler, err := s.Accept(ledger.GetPublicKey(s.Key), discardingConnection{})
	c.Require(err)
	defer handler.HandleClose(nil)
	c.Require(handler.HandleFrame(protocol.KindServerMessage, codec.Marshal(&message)))
}
