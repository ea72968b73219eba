package prefetch

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var layoutCount = flag.Int("layouts", 0, "layouts per workload for TestComparePolicies, which prints the table of journal/pattern-prefetch.md")

type replayResult struct {
	duration               time.Duration
	readBytes, wastedBytes int64
}

// replayWorkload runs generate beside projects that nobody reads.
func replayWorkload(t *testing.T, options replayOptions, generate workload, seed int) (result replayResult) {
	runReplay(t, options, func(_ *testing.T, m *modelSite) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		for range 8 {
			generateProject(m, random, 200e6)
		}
		read, startTime := generate(m, random), time.Now()
		read()
		result = replayResult{time.Since(startTime), m.readBytes, m.waitForWastedBytes()}
	})
	return result
}

// siblingPredictor is the baseline: a read predicts all files of its directory.
type siblingPredictor struct {
	session  *session
	isListed map[uint64]bool
	queue    []request
}

func (p *siblingPredictor) recordRead(read Read) {
	if id := read.Key.DirectoryID; !p.isListed[id] {
		p.isListed[id] = true
		for _, entry := range p.session.listChildren(id, "", maxDirectoryEntryCount) {
			if entry.SizeBytes > 0 && entry.SizeBytes <= 4<<20 {
				p.queue = append(p.queue, newFileRequest(id, entry))
			}
		}
	}
}

func (p *siblingPredictor) predictNext() (next request, exists bool) {
	if exists = len(p.queue) > 0; exists {
		next, p.queue = p.queue[0], p.queue[1:]
	}
	return next, exists
}

func newPolicy(selectPredictors func(*session) []predictor) func(Tree) *session {
	return func(tree Tree) *session {
		s := newSession(tree)
		s.predictors = selectPredictors(s)
		return s
	}
}

func newHorizonPolicy(horizon float64) func(Tree) *session {
	return newPolicy(func(s *session) []predictor {
		density := s.predictors[1].(*densityPredictor)
		density.minHorizon, density.maxHorizon = horizon, horizon
		return s.predictors
	})
}

func TestComparePolicies(t *testing.T) {
	if *layoutCount == 0 {
		t.Skip("pass -layouts to compare the policies")
	}
	policies := []struct {
		name    string
		options replayOptions
	}{
		{"none", replayOptions{cacheBytes: 1}},
		{"siblings", replayOptions{newSession: newPolicy(func(s *session) []predictor {
			return []predictor{&siblingPredictor{session: s, isListed: map[uint64]bool{}}}
		})}},
		{"order", replayOptions{newSession: newPolicy(func(s *session) []predictor { return s.predictors[:1] })}},
		{"density", replayOptions{newSession: newPolicy(func(s *session) []predictor { return s.predictors[1:] })}},
		{"both, horizon 0.5", replayOptions{newSession: newHorizonPolicy(0.5)}},
		{"both, horizon 1", replayOptions{newSession: newHorizonPolicy(1)}},
		{"both, horizon 3", replayOptions{newSession: newHorizonPolicy(3)}},
		{"both, horizon 8", replayOptions{newSession: newHorizonPolicy(8)}},
		{"both, growing horizon (default)", replayOptions{}},
	}
	workloads := []workload{
		generateReferences, newCopyWorkload(false), newCopyWorkload(true), generateProjectCopy, generateDocument, generateModel,
		generateFewOpens, generateHeaderReads, generateMixedLoad,
	}
	table := "median (worst) seconds / wasted bytes per byte read\n| Policy | References | Copy | Copy, files first | Mixed copy | Document | Model | Few opens | Headers | Mixed load |\n"
	for _, policy := range policies {
		table += "| " + policy.name
		for _, generate := range workloads {
			var seconds []float64
			var readBytes, wastedBytes int64
			for seed := range *layoutCount {
				result := replayWorkload(t, policy.options, generate, seed)
				seconds, readBytes, wastedBytes = append(seconds, result.duration.Seconds()), readBytes+result.readBytes, wastedBytes+result.wastedBytes
			}
			slices.Sort(seconds)
			table += fmt.Sprintf(" | %.1f (%.1f) / %.2f", seconds[len(seconds)/2], slices.Max(seconds), float64(wastedBytes)/float64(readBytes))
		}
		table += " |\n"
	}
	t.Log(table)
}
