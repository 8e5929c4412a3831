package api

const (
	MaxRequestCount = maxRequestCount
	MaxStreamCount  = maxStreamCount
)

// ListOperations returns the query parameters of every route by "METHOD PATH".
func (s *Service) ListOperations() map[string][]string {
	operations := map[string][]string{}
	for _, route := range s.listRoutes() {
		operations[route.method+" "+route.path] = route.parameters
	}
	return operations
}
