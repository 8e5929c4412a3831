package protocol

import "meridian.example/meridian/ledger"

// ListServerNames returns the names of the servers ids of configuration.
func ListServerNames(configuration *ledger.Configuration, ids ...ledger.ServerID) (names []string) {
	for _, id := range ids {
		server, _ := configuration.GetServer(id)
		names = append(names, server.Name)
	}
	return names
}
