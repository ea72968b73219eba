package dashboard

import (
	"fmt"
	"math"
	"strings"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

// The plot area, in the coordinates of the SVG in overview.html.
const (
	plotLeft, plotRight = 72.0, 412.0
	plotTop, plotBottom = 10.0, 130.0
	minChartSpan        = 2 * time.Minute
)

// chart is a line chart, ready for its template.
type chart struct {
	Title, Note          string
	TopLabel, HalfLabel  string
	StartLabel, EndLabel string
	Lines                []line
}

type line struct {
	Name string
	// Last is the newest value as text, and Path the SVG path data.
	Last, Path string
}

// measure selects one value of a sample. NaN leaves a gap.
type measure struct {
	name     string
	getValue func(api.Sample) float64
}

func buildCharts(samples []api.Sample) []chart {
	getDelay := func(sample api.Sample, seconds float64) float64 {
		if sample.ArrivalCount == 0 {
			return math.NaN()
		}
		return seconds
	}
	formatBits := func(bitsPerSecond float64) string { return display.FormatRate(int64(bitsPerSecond / 8)) }
	return []chart{
		buildChart("Save to visible", "From a save at another site until this site shows it. Opening an uncached file adds its download.", samples, 0.1, display.FormatSeconds,
			measure{"p99", func(s api.Sample) float64 { return getDelay(s, s.SaveToVisibleP99Seconds) }},
			measure{"median", func(s api.Sample) float64 { return getDelay(s, s.SaveToVisibleP50Seconds) }}),
		buildChart("Oldest unstored save", "Until a save is stored, it exists only on this gateway's disk.", samples, 1, display.FormatSeconds,
			measure{"age", func(s api.Sample) float64 { return s.OldestPendingAgeSeconds }}),
		buildChart("Transfers", "Between this gateway and the store or its sequencers.", samples, 1e5, formatBits,
			measure{"upload", func(s api.Sample) float64 { return 8 * float64(s.UploadBytesPerSecond) }},
			measure{"download", func(s api.Sample) float64 { return 8 * float64(s.DownloadBytesPerSecond) }}),
	}
}

func buildChart(title, note string, samples []api.Sample, minTop float64, format func(float64) string, measures ...measure) chart {
	top, end, span := minTop, time.Now(), minChartSpan
	for _, sample := range samples {
		end, span = sample.Time, max(span, sample.Time.Sub(samples[0].Time))
		for _, m := range measures {
			if value := m.getValue(sample); value > top {
				top = value
			}
		}
	}
	top = roundUp(top)
	result := chart{
		Title: title, Note: note, TopLabel: format(top), HalfLabel: format(top / 2),
		StartLabel: end.Add(-span).Format("15:04"), EndLabel: end.Format("15:04 MST"),
	}
	for _, m := range measures {
		var path strings.Builder
		last, command := "no data", "M"
		for _, sample := range samples {
			value := m.getValue(sample)
			if math.IsNaN(value) {
				command = "M"
				continue
			}
			// The segment of length 0 makes an isolated sample visible.
			x := plotRight - (plotRight-plotLeft)*float64(end.Sub(sample.Time))/float64(span)
			fmt.Fprintf(&path, "%s%.1f %.1fh0", command, x, plotBottom-(plotBottom-plotTop)*value/top)
			last, command = format(value), "L"
		}
		result.Lines = append(result.Lines, line{Name: m.name, Last: last, Path: path.String()})
	}
	return result
}

// roundUp returns the least of 1, 2, 4, 6, 8 and 10 times a power of ten that is at least value.
func roundUp(value float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(value)))
	if value <= unit {
		return unit
	}
	return 2 * unit * math.Ceil(value/unit/2)
}
