package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"text/tabwriter"
)

// Err returns an error if sitefs failed a check or any run gave no result.
func (r *Result) Err() error {
	if slices.ContainsFunc(r.Notes, func(note Note) bool { return note.IsFatal }) {
		return errors.New("a run failed; see the notes")
	}
	return nil
}

// selectRuns returns the measurements of one metric and system, in ascending order.
func (r *Result) selectRuns(suite Suite, metric, system string) []Measurement {
	runs := slices.DeleteFunc(slices.Clone(r.Measurements), func(m Measurement) bool { return m.Suite != suite || m.Metric != metric || m.System != system })
	slices.SortFunc(runs, func(a, b Measurement) int { return cmp.Compare(a.Value, b.Value) })
	return runs
}

// computeMedian expects runs in ascending order.
func computeMedian(runs []Measurement) Measurement {
	lower, median := runs[(len(runs)-1)/2], runs[len(runs)/2]
	median.Value = (lower.Value + median.Value) / 2
	return median
}

// formatValue prints at least three significant digits.
func formatValue(m Measurement) string {
	decimalCount := 0
	if m.Value != math.Trunc(m.Value) {
		decimalCount = min(3, max(0, 2-int(math.Floor(math.Log10(m.Value)))))
	}
	text := strconv.FormatFloat(m.Value, 'f', decimalCount, 64)
	if m.IsLowerBound {
		return ">" + text
	}
	return text
}

// WriteText prints one table per suite.
func (r *Result) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Profile %s, %d CPUs. Cells: median [minimum-maximum] over the rounds, and the ratio to the first column.\n", r.Profile, r.CPUCount)
	for _, suite := range ListSuites() {
		var metrics []string
		isMeasured := map[string]bool{}
		for _, m := range r.Measurements {
			if m.Suite == suite {
				isMeasured[m.System] = true
				if !slices.Contains(metrics, m.Metric) {
					metrics = append(metrics, m.Metric)
				}
			}
		}
		if len(metrics) > 0 {
			r.writeTable(output, suite, metrics, slices.DeleteFunc(slices.Clone(r.Systems), func(system string) bool { return !isMeasured[system] }))
		}
	}
	if len(r.Notes) > 0 {
		fmt.Fprintln(output, "\nNotes")
	}
	for _, note := range r.Notes {
		fmt.Fprintf(output, "  %s, %s, round %d: %s\n", note.System, note.Suite, note.Round, note.Text)
	}
}

func (r *Result) writeTable(output io.Writer, suite Suite, metrics, systems []string) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s", suite)
	for _, system := range systems {
		fmt.Fprintf(table, "\t%s", system)
	}
	for _, metric := range metrics {
		fmt.Fprintf(table, "\n  %s", metric)
		var reference float64
		for index, system := range systems {
			runs := r.selectRuns(suite, metric, system)
			if len(runs) == 0 {
				fmt.Fprint(table, "\t-")
				continue
			}
			median := computeMedian(runs)
			fmt.Fprintf(table, "\t%s", formatValue(median))
			if len(runs) > 1 {
				fmt.Fprintf(table, " [%s-%s]", formatValue(runs[0]), formatValue(runs[len(runs)-1]))
			}
			if index == 0 {
				reference = median.Value
			} else if reference > 0 {
				fmt.Fprintf(table, " %sx", formatValue(Measurement{Value: median.Value / reference, IsLowerBound: median.IsLowerBound}))
			}
		}
	}
	fmt.Fprintln(table)
	_ = table.Flush()
}
