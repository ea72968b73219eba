package bench

import (
	"encoding/xml"
	"strings"
	"testing"
)

func newExampleResult() *Result {
	result := &Result{Profile: "trio", Systems: []string{"sitefs", "a<b"}}
	for round, value := range []float64{300, 200, 250} {
		for _, metric := range []string{metricStartToOpenP50, metricStartToOpenP99, metricFloorP99} {
			result.Measurements = append(result.Measurements,
				Measurement{SuiteSaveToOpen, metric, "sitefs", round, value, false},
				Measurement{SuiteSaveToOpen, metric, "a<b", round, 30000, true})
		}
	}
	return result
}

func TestTableShowsMedianRangeAndRatio(t *testing.T) {
	var text strings.Builder
	newExampleResult().WriteText(&text)
	if expected := "250 [200-300]  >30000 [>30000->30000] >120x"; !strings.Contains(text.String(), expected) {
		t.Errorf("table lacks %q:\n%s", expected, &text)
	}
}

func TestPlotIsWellFormedAndEscapesNames(t *testing.T) {
	var image struct {
		Texts []string   `xml:"text"`
		Runs  []struct{} `xml:"g"`
	}
	plot := newExampleResult().RenderPlot()
	if err := xml.Unmarshal(plot, &image); err != nil || strings.Contains(string(plot), "%!") {
		t.Fatalf("plot is malformed (%v):\n%s", err, plot)
	}
	if texts := strings.Join(image.Texts, "|"); len(image.Runs) != 6 || !strings.Contains(texts, "sitefs|250 ms|a<b|>30000 ms") {
		t.Errorf("plot has %d runs and the texts %q", len(image.Runs), texts)
	}
}
