package api

import (
	"net/url"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/httpserver"
)

const (
	// maxJSONBodySize limits every JSON request except a batch submission.
	maxJSONBodySize = 128 << 10
	// maxPageSize is the total size of payloads after which a page ends.
	maxPageSize = 256 << 10
)

// requestClass is a kind of request with its own limits, so that none starves another.
type requestClass int

const (
	classSubmission requestClass = iota
	classBatch
	classBatchStatus
	classUpload
	classDownload
	classRead
	classSearch
	classLongPoll
	classFilteredPoll
	classProof
	classBulkProof
	classStream
	classStatus
	classHealth
	classMetrics
	classProbe
	classCount
)

var classLimits = [classCount]httpserver.Limits{
	// Concurrent submissions share one sync of the outbox.
	classSubmission:   {Name: "submissions", RequestCount: 1024, WorkerCount: 16, BufferSize: 128 * client.MaxRecordSize},
	classBatch:        {Name: "batches", RequestCount: 32, WorkerCount: 2, BufferSize: 3 * client.MaxBatchBodySize},
	classBatchStatus:  {Name: "batch status requests", RequestCount: 64, WorkerCount: 2, BufferSize: 64 * maxJSONBodySize},
	classUpload:       {Name: "uploads of documents", RequestCount: 8, WorkerCount: 1, BufferSize: 1 << 20},
	classDownload:     {Name: "downloads of documents", RequestCount: 16, WorkerCount: 2, BufferSize: 4 << 20},
	classRead:         {Name: "reads", RequestCount: 256, WorkerCount: 4, BufferSize: 4 << 20},
	classSearch:       {Name: "searches", RequestCount: 64, WorkerCount: 4, BufferSize: 4 << 20},
	classLongPoll:     {Name: "long polls", RequestCount: 1024, WorkerCount: 4, BufferSize: 4 << 20},
	classFilteredPoll: {Name: "long polls with a filter", RequestCount: 256, WorkerCount: 2, BufferSize: 4 << 20},
	classProof:        {Name: "requests for proofs", RequestCount: 64, WorkerCount: 2, BufferSize: 4 << 20},
	classBulkProof:    {Name: "disclosures of searches", RequestCount: 4, WorkerCount: 1, BufferSize: 4 << 20},
	classStream:       {Name: "event streams", RequestCount: 64, WorkerCount: 2, BufferSize: 4 << 20},
	classStatus:       {Name: "status requests", RequestCount: 64, WorkerCount: 2, BufferSize: 1 << 20},
	classHealth:       {Name: "health requests", RequestCount: 32, WorkerCount: 2, BufferSize: 1 << 20},
	classMetrics:      {Name: "requests for metrics", RequestCount: 16, WorkerCount: 1, BufferSize: 1 << 20},
	classProbe:        {Name: "probes", RequestCount: 16, WorkerCount: 1, BufferSize: 1 << 20},
}

// selectClass separates the reads that can take long from the others.
func selectClass(class requestClass, query url.Values) requestClass {
	switch isSearch := slices.ContainsFunc([]string{"query", "author", "to", "counterparty", "state", "count"}, query.Has); {
	case class != classRead:
	case isSearch && query.Has("wait"):
		return classFilteredPoll
	case isSearch:
		return classSearch
	case query.Has("wait"):
		return classLongPoll
	}
	return class
}
