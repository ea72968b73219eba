package config

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

var (
	// A comma is refused because "1,500 GB" has two readings.
	quantityPattern = regexp.MustCompile(`^\s*([0-9]+(?:\.[0-9]+)?)\s*(\S*)\s*$`)

	durationUnits = map[string]float64{"s": float64(time.Second), "m": float64(time.Minute), "h": float64(time.Hour), "d": float64(24 * time.Hour)}
	sizeUnits     = map[string]float64{
		"": 1, "b": 1, "kb": humanize.KByte, "mb": humanize.MByte, "gb": humanize.GByte, "tb": humanize.TByte,
		"k": humanize.KiByte, "m": humanize.MiByte, "g": humanize.GiByte, "t": humanize.TiByte,
		"kib": humanize.KiByte, "mib": humanize.MiByte, "gib": humanize.GiByte, "tib": humanize.TiByte,
	}
	// "MB/s" and "Mb/s" differ only in case, so rates are accepted in bits alone.
	rateUnits = map[string]float64{"kbit/s": 1e3 / 8, "mbit/s": 1e6 / 8, "gbit/s": 1e9 / 8, "kbps": 1e3 / 8, "mbps": 1e6 / 8, "gbps": 1e9 / 8}
)

func parseQuantity(text string, units map[string]float64) (int64, error) {
	match := quantityPattern.FindStringSubmatch(strings.ToLower(text))
	if match == nil || units[match[2]] == 0 {
		return 0, strconv.ErrSyntax
	}
	number, err := strconv.ParseFloat(match[1], 64)
	value := number * units[match[2]]
	if err != nil || value >= math.MaxInt64 {
		return 0, strconv.ErrRange
	}
	return int64(value), nil
}

// Size is a byte count that is written like "500 GiB" or "3TB".
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	value, err := parseQuantity(string(text), sizeUnits)
	if err != nil {
		return fmt.Errorf(`value %q is not a size: expected a number and a unit, such as "500 GiB" or "1.5 TB"`, text)
	}
	*s = Size(value)
	return nil
}

func (s Size) String() string { return humanize.IBytes(uint64(max(s, 0))) }

// Rate is a bandwidth in bytes per second that is written like "200 Mbit/s". 0 is unlimited.
type Rate struct {
	BytesPerSecond int64
	// invalidText is reported by validation, since the decoder's error for an unquoted value names no key.
	invalidText *string
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) (err error) {
	isInBytes := strings.Contains(string(text), "Bps") || strings.Contains(string(text), "BPS")
	if r.BytesPerSecond, err = parseQuantity(string(text), rateUnits); err != nil || isInBytes {
		r.invalidText = new(string(text))
	}
	return nil
}

// Duration is a time span that is written like "90s", "12h" or "30d".
type Duration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := parseQuantity(string(text), durationUnits)
	if err != nil {
		return fmt.Errorf(`value %q is not a duration: expected a number and s, m, h or d, such as "30d"`, text)
	}
	*d = Duration(value)
	return nil
}
