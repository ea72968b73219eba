package replica

import (
	"regexp"
	"strconv"
	"time"
)

// replacedPattern matches the result of describeReplaced.
var replacedPattern = regexp.MustCompile(`the version that ("(?:[^"\\]|\\.)*") saved at ("(?:[^"\\]|\\.)*") at ([0-9T:-]+Z)`)

// ReplacedSave identifies the version that a notice is about. Time is truncated to a second.
type ReplacedSave struct {
	User, Site string
	Time       time.Time
}

// ParseReplacedSave returns the save that the Detail of a notice names, or the zero value. The notices of every
// released format have it only there.
func ParseReplacedSave(detail string) (save ReplacedSave) {
	if match := replacedPattern.FindStringSubmatch(detail); match != nil {
		save.User, _ = strconv.Unquote(match[1])
		save.Site, _ = strconv.Unquote(match[2])
		save.Time, _ = time.Parse(time.RFC3339, match[3])
	}
	return save
}
