package leakcheck

import (
	"fmt"
	"slices"
	"strings"
)

const (
	histogramBinCount = 12
	textBarWidth      = 24

	plotColumnCount         = 3
	panelWidth, panelHeight = 340, 230
	axisWidth, axisHeight   = 264, 140
	plotHeaderHeight        = 80
)

var plottedFeatures = []Feature{SendOffset, FirstSendGap, SecondSendGap, UploadBytes, DownloadBytes, MaxACKDelay}

// series lists the active and then the idle distribution.
var series = [2]struct{ label, color string }{{"write rounds", "#d55e00"}, {"idle rounds", "#0072b2"}}

// histogram holds the distributions of one feature in the order of series. Its range
// is the 1st to the 99th percentile, and the outer bins also count the values beyond.
type histogram struct {
	low, high float64
	counts    [2][]int
	// maxCount is the highest count, and at least 1.
	maxCount int
}

func newHistogram(pairs []Pair, feature Feature) histogram {
	var values [2][]float64
	for _, pair := range pairs {
		values[0] = append(values[0], listValues(pair.Active.Samples, feature)...)
		values[1] = append(values[1], listValues(pair.Idle.Samples, feature)...)
	}
	h := histogram{maxCount: 1}
	if sorted := sortPresent(slices.Concat(values[:]...)); len(sorted) > 0 {
		h.low, h.high = getQuantile(sorted, 0.01), getQuantile(sorted, 0.99)
		if h.low == h.high {
			h.low, h.high = sorted[0], sorted[len(sorted)-1]
		}
	}
	for side := range values {
		present := sortPresent(values[side])
		if h.counts[side] = []int{len(present)}; h.low < h.high {
			h.counts[side] = make([]int, histogramBinCount)
			for _, value := range present {
				h.counts[side][int(min(max((value-h.low)/(h.high-h.low)*histogramBinCount, 0), histogramBinCount-1))]++
			}
		}
		h.maxCount = max(h.maxCount, slices.Max(h.counts[side]))
	}
	return h
}

// formatEdge formats the lower edge of bin.
func (h histogram) formatEdge(bin int) string {
	precision := 0
	if h.low < h.high && h.high-h.low < histogramBinCount {
		precision = 1
	}
	return fmt.Sprintf("%.*f", precision, h.low+(h.high-h.low)*float64(bin)/histogramBinCount)
}

// FormatHistogram draws the active and the idle distribution of feature as text.
func FormatHistogram(pairs []Pair, feature Feature) string {
	h := newHistogram(pairs, feature)
	lines := []string{fmt.Sprintf("%18v  %-*s  %s", feature, textBarWidth+6, series[0].label, series[1].label)}
	for bin := range h.counts[0] {
		line := fmt.Sprintf("%18s", h.formatEdge(bin))
		for _, counts := range h.counts {
			line += fmt.Sprintf("  %5d %-*s", counts[bin], textBarWidth, strings.Repeat("#", counts[bin]*textBarWidth/h.maxCount))
		}
		lines = append(lines, strings.TrimRight(line, " "))
	}
	return strings.Join(lines, "\n") + "\n"
}

// RenderSVG draws the active and the idle distributions of the main features.
func RenderSVG(pairs []Pair, report *Report) []byte {
	width, height := plotColumnCount*panelWidth, plotHeaderHeight+len(plottedFeatures)/plotColumnCount*panelHeight
	svg := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12" fill="#222">
<title>Traffic in write rounds and idle rounds</title>
<rect width="100%%" height="100%%" fill="#fff"/>
<text x="50" y="32" font-size="18" font-weight="bold">Traffic in write rounds and idle rounds: %[3]s</text>
<text x="50" y="54">%[4]d rounds. Classifier AUC %[5]v; 0.5 is a guess. Bars count rounds.</text>
`, width, height, report.GetVerdict(), report.SampleCount, report.RoundAUC)
	for side, s := range series {
		svg = fmt.Appendf(svg, `<g transform="translate(%d %d)"><rect width="12" height="12" fill="%s"/><text x="18" y="10">%s</text></g>`+"\n", width-130, 22+22*side, s.color, s.label)
	}
	for index, feature := range plottedFeatures {
		svg = fmt.Appendf(svg, `<g transform="translate(%d %d)">`, 50+index%plotColumnCount*panelWidth, plotHeaderHeight+35+index/plotColumnCount*panelHeight)
		svg = append(appendPanel(svg, feature, newHistogram(pairs, feature)), "</g>\n"...)
	}
	return append(svg, "</svg>\n"...)
}

func appendPanel(svg []byte, feature Feature, h histogram) []byte {
	const binWidth = axisWidth / histogramBinCount
	const barWidth = binWidth/2 - 2
	svg = fmt.Appendf(svg, `<text y="-14" font-weight="bold">%v</text><path d="M0 0V%dH%d" fill="none" stroke="#888"/>
<g text-anchor="end"><text x="-6" y="4">%d</text><text x="-6" y="%[2]d">0</text></g>`, feature, axisHeight, axisWidth, h.maxCount)
	margin := (axisWidth-len(h.counts[0])*binWidth)/2 + 2
	for side, counts := range h.counts {
		for bin, count := range counts {
			height := float64(axisHeight*count) / float64(h.maxCount)
			svg = fmt.Appendf(svg, `<rect x="%d" y="%.1f" width="%d" height="%.1f" fill="%s"/>`, margin+bin*binWidth+side*barWidth, axisHeight-height, barWidth, height, series[side].color)
		}
	}
	for bin := 0; bin <= histogramBinCount; bin += histogramBinCount / 4 {
		if h.low < h.high || bin == histogramBinCount/2 {
			svg = fmt.Appendf(svg, `<text x="%d" y="%d" text-anchor="middle">%s</text>`, bin*binWidth, axisHeight+18, h.formatEdge(bin))
		}
	}
	return svg
}
