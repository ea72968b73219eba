package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/display"
)

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 3, 1, 12, 0, 0, 0, time.FixedZone("", 3600))
	for text, expected := range map[string]string{
		"90m": "2027-03-01T09:30:00Z", "2d": "2027-02-27T11:00:00Z", "2027-02-01": "2027-01-31T23:00:00Z",
		"2027-02-01 14:30": "2027-02-01T13:30:00Z", "2027-02-01T14:30Z": "2027-02-01T14:30:00Z",
		"2027-02-01 14:30:05.25-05:00": "2027-02-01T19:30:05.25Z", display.FormatTime(now): "2027-03-01T11:00:00Z",
	} {
		instant, err := parseTime("--at", text, now)
		require.NoError(t, err, text)
		require.Equal(t, expected, instant.UTC().Format(time.RFC3339Nano), text)
	}
	for _, text := range []string{"", "5", "-1h", "01/02/2027", "2027-02-30", "yesterday"} {
		_, err := parseTime("--at", text, now)
		require.ErrorIs(t, err, errUsage, text)
	}
}
