// Package display formats values for administrators, in the terminal and in the dashboard.
package display

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// Escape replaces control characters, line separators and bidirectional overrides by Go escapes.
func Escape(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// FormatBytes returns a size such as "1.5 MiB".
func FormatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(0, byteCount))) }

// FormatRate returns a bandwidth such as "12.5 Mbit/s".
func FormatRate(bytesPerSecond int64) string {
	return humanize.SIWithDigits(8*float64(bytesPerSecond), 1, "bit/s")
}

// FormatUsage returns a share such as "12% of 100 GiB".
func FormatUsage(usedBytes, maxBytes int64) string {
	if maxBytes <= 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f%% of %s", 100*float64(usedBytes)/float64(maxBytes), FormatBytes(maxBytes))
}

// FormatSeconds returns a duration with the precision that suits its length.
func FormatSeconds(seconds float64) string {
	switch duration := time.Duration(seconds * float64(time.Second)); {
	case duration <= 0:
		return "0 s"
	case duration < time.Second:
		return fmt.Sprintf("%.0f ms", 1000*seconds)
	case duration < 10*time.Second:
		return humanize.FtoaWithDigits(seconds, 1) + " s"
	case duration < 2*time.Minute:
		return fmt.Sprintf("%.0f s", seconds)
	case duration < 2*time.Hour:
		return fmt.Sprintf("%.0f min", duration.Minutes())
	case duration < 48*time.Hour:
		return fmt.Sprintf("%.0f h", duration.Hours())
	default:
		return fmt.Sprintf("%.0f d", duration.Hours()/24)
	}
}

// FormatTime returns a local time with its offset, which `sitefs restore --at` accepts.
func FormatTime(instant time.Time) string { return instant.Local().Format("2006-01-02 15:04:05Z07:00") }

// FormatSaveTime is FormatTime rounded up to a millisecond, so that a restore to that time includes the save.
func FormatSaveTime(instant time.Time) string {
	return instant.Add(time.Millisecond - 1).Local().Format("2006-01-02 15:04:05.000Z07:00")
}

// FormatCount returns a count and its regular noun, such as "1 file" or "1,200 files".
func FormatCount[T int | int64](count T, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(count)) + " " + noun
}
