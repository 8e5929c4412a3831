package api

import "strings"

var (
	MaxLongPollCount     = classLimits[classLongPoll].RequestCount
	MaxFilteredPollCount = classLimits[classFilteredPoll].RequestCount
	MaxStreamCount       = classLimits[classStream].RequestCount
)

// ListOperations returns the query parameters of every route by "METHOD PATH".
func (s *Service) ListOperations() map[string][]string {
	operations := map[string][]string{}
	for _, route := range s.listRoutes() {
		operations[route.method+" "+route.path] = strings.Fields(route.parameters)
	}
	return operations
}
