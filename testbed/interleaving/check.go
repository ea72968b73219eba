package interleaving

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// File is a file with the content Original, under test.
type File interface {
	// Apply never gets an Append, which Check splits.
	Apply(step Step) (Reply, error)
	// Finish follows the last step. It publishes the drafts.
	Finish() (Outcome, error)
}

// Reply has the Content of a Read or a Load, or the Size of a QuerySize.
type Reply struct {
	Content string
	Size    int
}

// Outcome is all that remains of a file.
type Outcome struct {
	Current string
	Copies  []string
	// Reported are the retained versions that have a notice.
	Reported []string
}

// Finding is a property of a case.
type Finding string

// The violations.
const (
	LostSave     Finding = "lost save"     // A closed save is whole nowhere, and nobody who read it has replaced it.
	LostFlush    Finding = "lost flush"    // The same for the flushed writes of a program that did not close.
	Mix          Finding = "mix"           // No serial order of the saves gives the current content.
	WrongStatus  Finding = "wrong status"  // A request has failed, or an incomplete save has succeeded.
	WrongRead    Finding = "wrong read"    // A reply differs from a plain file's, or has blocks of two offices.
	WrongContent Finding = "wrong content" // The current content differs from a plain file's.
	NeedlessCopy Finding = "needless copy" // Cooperating devices have a copy.
)

// The findings that are only counted.
const (
	SurplusCopy    Finding = "surplus copy"    // There are more files than writers.
	OnlyReported   Finding = "only reported"   // A closed save is whole only in a reported version.
	NeedlessNotice Finding = "needless notice" // Cooperating devices have a notice.
	ReportedMix    Finding = "reported mix"    // A Mix by a device that has read between its changes, with a report.
	LockedUpdate   Finding = "locked update"   // A LostSave or Mix of two devices that lock.
)

// IsViolation reports whether f breaks a requirement.
func (f Finding) IsViolation() bool {
	return !slices.Contains([]Finding{SurplusCopy, OnlyReported, NeedlessNotice, ReportedMix, LockedUpdate}, f)
}

// Check runs c on file.
func Check(file File, c Case, isCooperative bool) (findings []Finding, outcome Outcome) {
	var h history
	plain := &PlainFile{Original}
	apply := func(step Step) Reply {
		reply, err := file.Apply(step)
		if expected, _ := plain.Apply(step); isCooperative && reply != expected || isTorn(reply.Content) {
			findings = append(findings, WrongRead)
		}
		if (err != nil) != h.mustFail(step) {
			findings = append(findings, WrongStatus)
		}
		h.record(step, reply, err)
		return reply
	}
	for _, step := range c {
		if !h.devices[step.Device].hasCrashed {
			apply(ResolveAppend(step, apply))
		}
	}
	outcome, err := file.Finish()
	switch {
	case err != nil:
		findings, outcome.Current = append(findings, WrongStatus), err.Error()
	case !isCooperative:
		findings = append(findings, h.judge(outcome)...)
	case outcome.Current != plain.Content:
		findings = append(findings, WrongContent)
	case len(outcome.Copies) > 0:
		findings = append(findings, NeedlessCopy)
	case len(outcome.Reported) > 0:
		findings = append(findings, NeedlessNotice)
	}
	slices.Sort(findings)
	return slices.Compact(findings), outcome
}

// ResolveAppend returns step, or for an Append the Write at the size that apply returns.
func ResolveAppend(step Step, apply func(Step) Reply) Step {
	if step.Kind == Append {
		size := apply(Step{step.Device, Operation{Kind: QuerySize}}).Size
		step.Operation = Operation{Write, size, size + 1}
	}
	return step
}

func isTorn(content string) bool {
	return strings.Contains(content, Original[:1]) && strings.Contains(content, Remote[:1])
}

// Summary counts findings. The zero value is ready for use.
type Summary struct {
	CaseCount int
	Counts    map[Finding]int
	// examples holds the shortest case of each finding.
	examples map[Finding]string
}

// Add checks c on file.
func (s *Summary) Add(file File, c Case, isCooperative bool) {
	if s.CaseCount++; s.Counts == nil {
		s.Counts, s.examples = map[Finding]int{}, map[Finding]string{}
	}
	findings, outcome := Check(file, c, isCooperative)
	for _, finding := range findings {
		example := fmt.Sprintf("%s => %+v", c, outcome)
		if s.Counts[finding]++; s.Counts[finding] == 1 || len(example) < len(s.examples[finding]) {
			s.examples[finding] = example
		}
	}
}

// HasViolation reports whether any case has one.
func (s *Summary) HasViolation() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.Counts)), Finding.IsViolation)
}

func (s *Summary) String() string {
	text := fmt.Sprint(s.CaseCount, " cases")
	for _, finding := range slices.Sorted(maps.Keys(s.Counts)) {
		text += fmt.Sprintf("\n%s: %d, such as %s", finding, s.Counts[finding], s.examples[finding])
	}
	return text
}
