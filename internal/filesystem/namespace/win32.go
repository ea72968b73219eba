package namespace

import (
	"crypto/sha256"
	"encoding/base32"
	"path"
	"regexp"
	"strings"
)

// Win32 strips trailing dots and spaces from a name, and takes names such as AUX.txt for devices.
const (
	// escapedSpace and escapedDot are what macOS and Linux send for these trailing characters.
	escapedSpace = "\uF028"
	escapedDot   = "\uF029"
	// devicePrefix is a fullwidth underscore, which real names hardly ever start with.
	devicePrefix = "\uFF3F"
)

var (
	deviceNamePattern = regexp.MustCompile(`(?i)^(con|prn|aux|nul|(com|lpt)[0-9¹²³]) *(\.|$)`)
	shortNamePattern  = regexp.MustCompile("^[\\w!#$%&'()@^`{}~-]{1,8}(\\.[\\w!#$%&'()@^`{}~-]{1,3})?$")
)

func isDeviceName(name string) bool {
	const lowerCaseBit = 0x20
	if len(name) < 3 {
		return false
	}
	switch string([]byte{name[0] | lowerCaseBit, name[1] | lowerCaseBit, name[2] | lowerCaseBit}) { // Spares most listed names the pattern.
	case "con", "prn", "aux", "nul", "com", "lpt":
		return deviceNamePattern.MatchString(name)
	}
	return false
}

// EscapeName returns a name that Win32 passes on unchanged. If that is not name, each markerCount from 1
// gives another.
func EscapeName(name string, markerCount int) string {
	if isDeviceName(name) {
		name = strings.Repeat(devicePrefix, markerCount) + name
	}
	if stem, hasDot := strings.CutSuffix(name, "."); hasDot {
		return stem + strings.Repeat(escapedDot, markerCount)
	}
	if stem, hasSpace := strings.CutSuffix(name, " "); hasSpace {
		return stem + strings.Repeat(escapedSpace, markerCount)
	}
	return name
}

// UnescapeName reverses EscapeName.
func UnescapeName(name string) string {
	if stem := strings.TrimRight(name, escapedDot); stem != name {
		name = stem + "."
	} else if stem := strings.TrimRight(name, escapedSpace); stem != name {
		name = stem + " "
	}
	if device := strings.TrimLeft(name, devicePrefix); isDeviceName(device) {
		return device
	}
	return name
}

const shortNameHashLength = 6

// DeriveShortName returns name if it is an 8.3 name (MS-FSCC 2.1.5.2.1), and otherwise one that holds 35
// bits of its hash.
func DeriveShortName(name string) string {
	if shortNamePattern.MatchString(name) && !isDeviceName(name) {
		return name
	}
	hash := sha256.Sum256([]byte(FoldName(name)))
	digits := base32.StdEncoding.EncodeToString(hash[:])
	stem, extension := digits[:shortNameHashLength]+"~"+digits[shortNameHashLength:][:1], path.Ext(name)
	if short := stem + strings.ToUpper(extension[:min(len(extension), len(".ext"))]); shortNamePattern.MatchString(short) {
		return short
	}
	return stem
}

// MayBeDerivedShortName reports whether name has the form that DeriveShortName gives to a long name.
func MayBeDerivedShortName(name string) bool {
	return len(name) > shortNameHashLength+1 && name[shortNameHashLength] == '~' && shortNamePattern.MatchString(name)
}
