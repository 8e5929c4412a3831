package batch

// Other flags can read other records from one file, which changes all its idempotency keys. So the node
// is asked for the first key of each such reading before anything is posted.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/client"
)

// maxIndependentRowCount is the number of a file's last doubtful rows of which every subset is tried.
// The earlier ones are all kept or all omitted.
const maxIndependentRowCount = 4

// ErrOtherReading reports an input that the node has accepted with other records.
var ErrOtherReading = errors.New("the node has already accepted another reading of it")

// splitInput is an input that is identified by its records.
type splitInput struct {
	name   string
	format Format
	text   []byte
	// repeatedHeaderLines are the numbers of the lines that were skipped because they equal the header.
	repeatedHeaderLines []int
}

// ambiguousInput has the selected reading of an input, and then at least one other.
type ambiguousInput struct {
	name     string
	format   Format
	readings []reading
}

// addReadings notes the readings of input, unless selected has the records of its only one.
func (b *Builder) addReadings(input splitInput, selected *Builder) {
	others := input.listReadings(b.options)
	if len(others) == 0 {
		return
	}
	first := reading{b.options, computeFirstKey(selected, nil, b.options.Recipients)}
	if others = slices.DeleteFunc(others, func(other reading) bool { return other.firstKey == first.firstKey }); len(others) > 0 {
		b.ambiguousInputs = append(b.ambiguousInputs, ambiguousInput{input.name, input.format, append([]reading{first}, others...)})
	}
}

// reading is a way to split an input.
type reading struct {
	options  Options
	firstKey string
}

// listOptionVariants returns options, followed by its other answers to the questions that it or the input raises.
func (in splitInput) listOptionVariants(options Options) []Options {
	variants, format := []Options{options}, in.format
	addVariants := func(changes ...func(*Options)) {
		for _, original := range slices.Clone(variants) {
			for _, change := range changes {
				variants = append(variants, original)
				change(&variants[len(variants)-1])
			}
		}
	}
	if format == FormatJSON && options.Envelope == PolicyKeep {
		addVariants(func(o *Options) { o.Envelope = PolicyOmit })
	} else if format == FormatJSON {
		addVariants(func(o *Options) { o.Envelope = PolicyKeep })
	}
	csv := options.CSV
	useFirstLine := func(o *Options) { o.CSV.HeaderLine, o.CSV.Columns = new(1), nil }
	switch {
	case csv.Columns != nil && csv.HeaderLine != nil && *csv.HeaderLine > 1:
		addVariants(useFirstLine, func(o *Options) { o.CSV.Columns = nil })
	case csv.Columns != nil && csv.HeaderLine != nil:
		addVariants(useFirstLine, func(o *Options) { o.CSV.HeaderLine = new(1 - *csv.HeaderLine) })
	case csv.Columns != nil || csv.HeaderLine != nil && *csv.HeaderLine > 1:
		addVariants(useFirstLine)
	}
	if len(in.repeatedHeaderLines) > 0 {
		addVariants(func(o *Options) { o.CSV.RecordLines = in.repeatedHeaderLines })
	}
	switch {
	case format != FormatCSV || !bytes.Contains(in.text, []byte(quote)):
	case csv.Quotes == QuotesText:
		addVariants(func(o *Options) { o.CSV.Quotes = QuotesEnclose })
	default:
		addVariants(func(o *Options) { o.CSV.Quotes = QuotesText })
	}
	return variants
}

// splitRecords returns no records if options cannot read the input.
func (in splitInput) splitRecords(options Options) *Builder {
	builder := &Builder{options: Options{CSV: options.CSV, Envelope: options.Envelope}}
	if splitters[in.format](in.text, builder.options, recordSink{builder, in.name}) != nil {
		return &Builder{}
	}
	return builder
}

// listReadings returns the readings of the input that differ from that of options, and possibly that one.
func (in splitInput) listReadings(options Options) (readings []reading) {
	hasRowFlags := options.CSV.SummaryRows != "" || len(options.CSV.RecordLines) > 0
	options.CSV.SummaryRows, options.CSV.RecordLines, options.CSV.shouldSkipWidthChecks = PolicyKeep, nil, true
	for index, variant := range in.listOptionVariants(options) {
		if index == 0 && !hasRowFlags {
			continue
		}
		records, headerLines := in.splitRecords(variant), variant.CSV.RecordLines
		listOmitted := func(policy Policy) []string {
			if !hasRowFlags {
				return nil
			}
			variant.CSV.SummaryRows = policy
			return subtractSources(records.Sources, in.splitRecords(variant).Sources)
		}
		doubtful, omittedByRelease := listOmitted(policyOmitDoubtful), listOmitted(policyOmitAsThirdRelease)
		subsets := listSubsets(doubtful)
		if !slices.ContainsFunc(subsets, func(subset []string) bool { return slices.Equal(subset, omittedByRelease) }) {
			subsets = append(subsets, omittedByRelease)
		}
		for _, omitted := range subsets {
			variant.CSV.SummaryRows, variant.CSV.RecordLines = PolicyKeep, slices.Clone(headerLines)
			if len(omitted) > 0 {
				variant.CSV.SummaryRows = PolicyOmit
				for _, source := range subtractSources(doubtful, omitted) {
					lineNumber, _ := strconv.Atoi(strings.TrimPrefix(source, in.name+":"))
					variant.CSV.RecordLines = append(variant.CSV.RecordLines, lineNumber)
				}
			}
			if len(omitted) < len(records.Submissions) {
				readings = append(readings, reading{variant, computeFirstKey(records, omitted, options.Recipients)})
			}
		}
	}
	return readings
}

// subtractSources returns sources without removed, which is a subsequence of it.
func subtractSources(sources, removed []string) (rest []string) {
	for _, source := range sources {
		if len(removed) > 0 && source == removed[0] {
			removed = removed[1:]
		} else {
			rest = append(rest, source)
		}
	}
	return rest
}

// listSubsets returns the subsequences of sources that maxIndependentRowCount describes.
func listSubsets(sources []string) [][]string {
	subsets := [][]string{nil}
	for len(sources) > 0 {
		count := max(1, len(sources)-maxIndependentRowCount)
		for _, subset := range slices.Clone(subsets) {
			subsets = append(subsets, slices.Concat(subset, sources[:count]))
		}
		sources = sources[count:]
	}
	return subsets
}

// computeFirstKey returns the first key that assignKeys gives to records without the omitted sources.
func computeFirstKey(records *Builder, omitted, recipients []string) string {
	var firstPayload []byte
	batchHash := hashBatchID("")
	for index, submission := range records.Submissions {
		if len(omitted) > 0 && records.Sources[index] == omitted[0] {
			omitted = omitted[1:]
			continue
		}
		if batchHash = extendBatchHash(batchHash, submission.Payload); firstPayload == nil {
			firstPayload = submission.Payload
		}
	}
	return computeKey(computeItemHash(batchHash, recipients, firstPayload), 0)
}

// formatFlags returns the flags that select r.
func (r reading) formatFlags(format Format) string {
	if format == FormatJSON {
		return "--split json --envelope " + string(r.options.Envelope)
	}
	csv := r.options.CSV
	flags := "--split csv --pad-rows --summary-rows " + string(csv.SummaryRows)
	if len(csv.RecordLines) > 0 {
		flags += " --record-lines " + strings.ReplaceAll(strings.Trim(fmt.Sprint(csv.RecordLines), "[]"), " ", ",")
	}
	if csv.Delimiter != 0 {
		flags += fmt.Sprintf(" --delimiter %q", csv.Delimiter)
	}
	if csv.HasTrailingDelimiters {
		flags += " --trailing-delimiters"
	}
	if csv.Quotes != "" {
		flags += " --quotes " + string(csv.Quotes)
	}
	if csv.HeaderLine != nil {
		flags += fmt.Sprint(" --header-line ", *csv.HeaderLine)
	}
	if csv.Columns != nil {
		flags += " and the same --columns"
	}
	return flags
}

// CheckReadings returns ErrOtherReading if the node knows one of builder's inputs only in another reading.
func (s Sender) CheckReadings(ctx context.Context, builder *Builder) error {
	for _, input := range builder.ambiguousInputs {
		var keys []string
		for _, candidate := range input.readings {
			keys = append(keys, candidate.firstKey)
		}
		index, err := RetryWhileBusy(ctx, s.OnRetry, func() (int, error) { return s.findUsedKey(ctx, keys) })
		if err != nil {
			return err
		}
		if index > 0 && index < len(keys) {
			return fmt.Errorf("%s: %w: to resume that, read it with only %s. Submit missing records in a file of their own, or pass a new --batch-id to post all of them again",
				input.name, ErrOtherReading, input.readings[index].formatFlags(input.format))
		}
	}
	return nil
}

// findUsedKey returns the index of the first of keys that the outbox has, or len(keys). The node refuses a
// batch at the first key that was used with another body. This batch always has one, since its last item
// reuses the first key, and no member has its recipient's name. No split record has a NUL byte.
func (s Sender) findUsedKey(ctx context.Context, keys []string) (index int, err error) {
	var items []client.Submission
	for _, key := range slices.Concat(keys, keys[:1]) {
		items = append(items, client.Submission{IdempotencyKey: key, Recipients: []string{"(key lookup)"}, Payload: []byte{0}})
	}
	items[len(keys)].Payload = []byte{0, 0}
	_, err = s.Client.SubmitBatch(ctx, items)
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.StatusCode == http.StatusConflict {
		if _, scanErr := fmt.Sscanf(refusal.Message, "items[%d]", &index); scanErr == nil {
			return index, nil
		}
	}
	if err == nil {
		err = errors.New("the node accepted one idempotency key with two bodies, expected status 409")
	}
	return 0, err
}
