package checker

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Rule names one check. It starts with the promise that the check belongs to.
type Rule string

// The checks.
const (
	RuleLostSave         Rule = "P1 acknowledged save lost"
	RuleLostCollision    Rule = "P2 colliding save lost"
	RuleNeedlessConflict Rule = "P2 needless conflict copy"
	RuleConflictName     Rule = "P2 wrong or duplicate conflict copy"
	RuleDiverged         Rule = "P3 sites disagree after settling"
	RuleWrongContent     Rule = "P3 torn or foreign content"
	RuleOrder            Rule = "P3 versions out of order"
	RuleMissing          Rule = "P3 file missing"
	RuleStale            Rule = "P3 change not visible within 30 s"
	RuleOwnSave          Rule = "P4 own save not visible"
	RuleCachedRead       Rule = "P5 cached file unreadable"
	RuleSaveRefused      Rule = "P5 save refused"
	RuleSlowFailure      Rule = "P5 uncached read did not fail in time"
	RuleUnavailable      Rule = "P5 request failed without a fault at its site"
	RuleNodeFailure      Rule = "node crashed or did not recover"
	RuleCorruption       Rule = "node logged corrupt data"
	RuleEmptyHistory     Rule = "history proves nothing"
)

// Violation is one failed check.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Path   string `json:"path,omitempty"`
	Detail string `json:"detail"`
}

// Result is the verdict on a history.
type Result struct {
	Violations []Violation `json:"violations"`
	// Coverage counts what the history exercised, so that a clean result can be judged.
	Coverage      map[string]int `json:"coverage"`
	HasFaultLog   bool           `json:"has_fault_log"`
	SettleSeconds float64        `json:"settle_seconds"`
}

// checker holds the state of one call to Check.
type checker struct {
	history  *History
	timeline timeline
	result   Result
}

// Check checks history against every promise.
func Check(history *History) *Result {
	c := &checker{history: history, timeline: newTimeline(history.Faults)}
	c.result = Result{Coverage: map[string]int{}, HasFaultLog: history.HasFaultLog, SettleSeconds: history.SettleSeconds}
	for _, fault := range history.Faults {
		c.result.Coverage["faults"]++
		c.result.Coverage["faults: "+fault.Action]++
	}
	for _, failure := range history.NodeFailures {
		c.addViolation(RuleNodeFailure, "", "%s", failure)
	}
	for _, report := range history.CorruptionReports {
		c.addViolation(RuleCorruption, "", "%s", report)
	}
	files := groupOperations(history.Operations)
	for _, path := range slices.Sorted(maps.Keys(files)) {
		file := files[path]
		if history.HasFaultLog {
			file.deadlines = c.computeVisibilityDeadlines(file)
			c.checkFreshness(file)
		}
		c.checkOutcomes(file)
		c.checkOrder(file)
	}
	c.checkFinalState(files)
	for _, probe := range history.Probes {
		c.checkProbe(probe)
	}
	if c.result.Coverage["save: ok"] == 0 || c.result.Coverage["read: ok"] == 0 || len(history.Final) == 0 {
		c.addViolation(RuleEmptyHistory, "", "it has no acknowledged save, no successful read or no final state")
	}
	return &c.result
}

func (c *checker) addViolation(rule Rule, path, format string, arguments ...any) {
	c.result.Violations = append(c.result.Violations, Violation{Rule: rule, Path: path, Detail: fmt.Sprintf(format, arguments...)})
}

// String describes the operation for a violation's detail.
func (o *Operation) String() string {
	text := fmt.Sprintf("%s at %s, %s +%s, %s", o.Kind, o.Site, formatTime(o.Start), o.End.Sub(o.Start).Round(time.Millisecond), o.Outcome)
	if o.Version != 0 {
		text += fmt.Sprintf(", version %d", o.Version)
	}
	if o.Kind == KindSave {
		text += fmt.Sprintf(", parent %d, style %s", o.Parent, o.Style)
	}
	if o.Error != "" {
		text += ": " + o.Error
	}
	return "[" + text + "]"
}

func formatTime(t time.Time) string { return t.UTC().Format("15:04:05.000") }

// Err returns an error if there is any violation.
func (r *Result) Err() error {
	if len(r.Violations) > 0 {
		return fmt.Errorf("history has %d violations", len(r.Violations))
	}
	return nil
}

// WriteText prints the coverage and the first violations of each rule.
func (r *Result) WriteText(output io.Writer) {
	const maxExampleCount = 5
	for _, name := range slices.Sorted(maps.Keys(r.Coverage)) {
		fmt.Fprintf(output, "%9d  %s\n", r.Coverage[name], name)
	}
	fmt.Fprintf(output, "Settling took %.1f s.\n", r.SettleSeconds)
	if !r.HasFaultLog {
		fmt.Fprintln(output, "Not checked, because there is no fault log: the 30 s and 5 s limits, and availability.")
	}
	byRule := map[Rule][]Violation{}
	for _, violation := range r.Violations {
		byRule[violation.Rule] = append(byRule[violation.Rule], violation)
	}
	for _, rule := range slices.Sorted(maps.Keys(byRule)) {
		violations := byRule[rule]
		fmt.Fprintf(output, "\nFAILED: %s (%d)\n", rule, len(violations))
		for _, violation := range violations[:min(len(violations), maxExampleCount)] {
			fmt.Fprintf(output, "  %s: %s\n", violation.Path, violation.Detail)
		}
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(output, "OK: no violation")
	}
}
