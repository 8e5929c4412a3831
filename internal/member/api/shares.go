package api

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/sequence"
	"meridian.example/meridian/ledger"
)

// shareMatches sends the disclosure of a search to other members, as one document.
func (h documentHandler) shareMatches(r *request) error {
	isDryRun := r.parseBool("dry_run")
	maxRecordCount, err := strconv.Atoi(cmp.Or(r.query.Get("max_record_count"), strconv.Itoa(math.MaxInt)))
	r.checkValue(err == nil, "max_record_count", r.query.Get("max_record_count"), "the record_count of a dry run")
	submission, err := r.parseSealedSubmission()
	if err != nil {
		return err
	} else if submission.Fields != (client.Fields{}) {
		return newError(http.StatusBadRequest, "a share has no subject, hand-over, acknowledgement or correction; the parameter subject selects its records")
	} else if name := h.node.GetHealth().Name; slices.Contains(submission.Recipients, name) {
		return newError(http.StatusBadRequest, "to names this member, %s, which has the records already", name)
	}
	for _, name := range submission.Recipients { // A dry run refuses it too.
		if r.query.Set("to", strings.TrimSpace(name)); err == nil {
			err = h.checkCounterparty(r, "to")
		}
	}
	if err != nil {
		return err
	}
	search, from, staleOmission, err := recordHandler(h.submissionHandler).parseDisclosureSearch(r)
	if err != nil {
		return err
	}
	search.excludesShares = true
	omissions, err := search.checkDisclosure(r, from.scans)
	if err != nil {
		return err
	}
	content, err := h.openSpool(document.KindShare)
	if err != nil {
		return err
	}
	defer content.file.Close()
	result := client.ShareResult{Omissions: slices.Concat(staleOmission, omissions)}
	if result.RecordCount, err = search.writeShare(r, from.scans, content); err != nil {
		return err
	} else if result.RecordCount > maxRecordCount {
		return newError(http.StatusConflict, "%d records match now, and max_record_count is %d; nothing was shared", result.RecordCount, maxRecordCount)
	}
	compressedSize, err := writer.EstimateCompressedSize(io.NewSectionReader(content.file, 0, content.size))
	if err != nil {
		return err
	}
	if result.Estimate = h.estimateTransfer(content.size, compressedSize); isDryRun {
		return r.WriteJSON(http.StatusOK, result)
	}
	// Recipients drop the records that they have, so a second copy is harmless and needs no search of lost blocks.
	submission.Kind, submission.FirstSubmissionTime = document.KindShare, time.Now()
	submission.IdempotencyKey = cmp.Or(submission.IdempotencyKey, computeShareKey(submission.Recipients, content))
	manifest := document.Manifest{Name: fmt.Sprintf("shared-records-%d.json", result.RecordCount), MediaType: "application/json"}
	status, err := h.queueSpool(r, submission, manifest, content)
	if err != nil {
		return err
	}
	result.Status = new(convertStatus(status))
	return r.WriteJSON(http.StatusAccepted, result)
}

// writeShare omits all transitions, since a member has them.
func (search recordSearch) writeShare(r *request, scans *scanCheck, content *spool) (recordCount int, _ error) {
	records := sequence.FilterMap(search.listProvableRecords(r, scans, func(archive.SavedRecord, error) {}), func(record archive.SavedRecord) (archive.SavedRecord, bool, error) {
		recordCount++
		return record, true, nil
	})
	output := bufio.NewWriterSize(content, document.ChunkSize)
	err := cmp.Or(search.getReader().WithTrustedHeight(math.MaxUint64).WriteDisclosure(output, records), output.Flush())
	if errors.Is(err, errSpoolFull) {
		err = newError(http.StatusRequestEntityTooLarge, "the matches and their proofs exceed the %d bytes of one share: divide them with since and until", content.maxSize)
	}
	return recordCount, err
}

func computeShareKey(recipients []string, content *spool) string {
	inputs := [][]byte{content.hash.Sum(nil)}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(recipients))) {
		inputs = append(inputs, []byte(name))
	}
	return ledger.ComputeHash("share-key", inputs...).String()
}
