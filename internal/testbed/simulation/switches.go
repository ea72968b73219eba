package simulation

import (
	"os"
	"strings"
)

var enabledChecks = os.Getenv("SIMULATE")

// isEnabled reports whether the environment selects a group of checks that the product does not pass yet.
func isEnabled(group string) bool {
	return enabledChecks == "all" || strings.Contains(enabledChecks, group)
}
