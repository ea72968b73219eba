package bench

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// Geometry of the plot, in pixels. The axis is logarithmic from 10 ms to 100 s.
const (
	plotWidth, plotLeft, plotTop = 860, 170, 70
	decadeWidth, rowHeight       = 150, 36
)

func computeX(milliseconds float64) float64 {
	return plotLeft + decadeWidth*min(4, max(0, math.Log10(milliseconds)-1))
}

// RenderPlot returns an SVG image of each round's start-to-open p50 and p99, or nil if none was measured.
func (r *Result) RenderPlot() []byte {
	systems := slices.DeleteFunc(slices.Clone(r.Systems), func(system string) bool { return len(r.selectRuns(SuiteSaveToOpen, metricStartToOpenP99, system)) == 0 })
	if len(systems) == 0 {
		return nil
	}
	bottom := plotTop + rowHeight*len(systems)
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">
<rect width="100%%" height="100%%" fill="white"/>
<text x="16" y="24" font-size="16" font-weight="bold">From the start of a save until another office has read it</text>
<text x="16" y="44" fill="#555">Profile %s, all saves. One line per run, from p50 (open circle) to p99 (filled). Labels: median p99.</text>
`, plotWidth, bottom+36, html.EscapeString(r.Profile))
	for decade, label := range []string{"10 ms", "100 ms", "1 s", "10 s", "100 s"} {
		fmt.Fprintf(&svg, `<path d="M%[1]d %[2]dV%[3]d" stroke="#ddd"/><text x="%[1]d" y="%[4]d" text-anchor="middle">%[5]s</text>`+"\n",
			plotLeft+decade*decadeWidth, plotTop, bottom, bottom+20, label)
	}
	floor := computeMedian(r.selectRuns(SuiteSaveToOpen, metricFloorP99, systems[0]))
	fmt.Fprintf(&svg, `<path d="M%.1[1]f %[2]dV%[3]d" stroke="#555" stroke-dasharray="4"/><text x="%.1[1]f" y="%[4]d" text-anchor="middle" fill="#555">physical floor, p99: %[5]s ms</text>`+"\n",
		computeX(floor.Value), plotTop, bottom, plotTop-5, formatValue(floor))
	for index, system := range systems {
		color := "#777"
		if index == 0 {
			color = "#0b62c4"
		}
		r.renderRow(&svg, system, color, plotTop+rowHeight*index+rowHeight/2)
	}
	svg.WriteString("</svg>\n")
	return []byte(svg.String())
}

func (r *Result) renderRow(svg *strings.Builder, system, color string, centerY int) {
	tails, medians := r.selectRuns(SuiteSaveToOpen, metricStartToOpenP99, system), r.selectRuns(SuiteSaveToOpen, metricStartToOpenP50, system)
	for index, tail := range tails {
		median := medians[slices.IndexFunc(medians, func(m Measurement) bool { return m.Round == tail.Round })]
		y := float64(centerY) + (float64(index)-float64(len(tails)-1)/2)*24/float64(len(tails))
		fmt.Fprintf(svg, `<g stroke="%[1]s"><path d="M%.1[2]f %.1[4]fH%.1[3]f"/><circle cx="%.1[2]f" cy="%.1[4]f" r="3.5" fill="white"/><circle cx="%.1[3]f" cy="%.1[4]f" r="3.5" fill="%[1]s"/></g>`+"\n",
			color, computeX(median.Value), computeX(tail.Value), y)
	}
	fmt.Fprintf(svg, `<text x="16" y="%[1]d">%[2]s</text><text x="%.1[3]f" y="%[1]d">%[4]s ms</text>`+"\n",
		centerY+4, html.EscapeString(system), computeX(tails[len(tails)-1].Value)+10, html.EscapeString(formatValue(computeMedian(tails))))
}
