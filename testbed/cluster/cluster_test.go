package cluster

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
)

func TestExtraConfigurationIsMerged(t *testing.T) {
	path := filepath.Join(t.TempDir(), configFileName)
	config := table{"site": "a", "users": tableArray{table{"name": "a"}}, "cache": table{"max_size": "1GiB", "pinned": []string{"x"}}}
	if err := writeConfigFile(path, config, []string{`cache.pinned = ["y"]`, "[feed]\npush = false", "[[users]]\nname = 'b'"}); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	var actual table
	expected := table{"site": "a", "users": []any{table{"name": "a"}, table{"name": "b"}}, "cache": table{"max_size": "1GiB", "pinned": []any{"y"}}, "feed": table{"push": false}}
	if err := toml.Unmarshal(data, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("configuration is %v (%v), expected %v", actual, err, expected)
	}
	if err := writeConfigFile(path, config, []string{"cache.max_size = 1GiB"}); err == nil {
		t.Error("invalid TOML was accepted")
	}
}

func TestStateIsResumedAndValidated(t *testing.T) {
	directory := t.TempDir()
	first, _, err := loadState(Options{Directory: directory, Profile: "firm", StoreNodeCount: 1})
	if err != nil || first.SiteCount != 14 {
		t.Fatalf("new state has %d sites (%v), expected 14", first.SiteCount, err)
	}
	if err := writeJSONFile(filepath.Join(directory, stateFileName), first); err != nil {
		t.Fatal(err)
	}
	if resumed, _, err := loadState(Options{Directory: directory}); err != nil || !reflect.DeepEqual(resumed, first) {
		t.Errorf("resumed state is %+v (%v), expected %+v", resumed, err, first)
	}
	for _, options := range []Options{
		{Directory: directory, StoreNodeCount: 3}, {Directory: directory, SiteCount: -1},
		{Directory: directory, Profile: "tiny"}, {Directory: t.TempDir(), StoreNodeCount: 2},
	} {
		if _, _, err := loadState(options); err == nil {
			t.Errorf("options %+v were accepted", options)
		}
	}
}

func TestSitesCoverTheProfilesDistances(t *testing.T) {
	profile, _ := LookupProfile("firm")
	for _, test := range []struct{ siteIndex, siteCount, expectedMilliseconds int }{
		{0, 1, 10}, {1, 2, 250}, {1, 3, 60}, {5, 14, 40}, {13, 14, 250}, {14, 100, 10},
	} {
		if actual := profile.ComputeLinkConfig(test.siteIndex, test.siteCount).RoundTrip; actual != time.Duration(test.expectedMilliseconds)*time.Millisecond {
			t.Errorf("round trip for %+v is %s", test, actual)
		}
	}
}

func TestReservedAddressIsNotGivenTwice(t *testing.T) {
	var first, second PortAllocator
	defer first.Close()
	defer second.Close()
	reserved, err := first.ReserveAddress("")
	if err != nil {
		t.Fatal(err)
	}
	if address, err := second.ReserveAddress(reserved); err != nil || address == reserved {
		t.Errorf("second allocator returned %s (%v), expected an address other than %s", address, err, reserved)
	}
}

func TestEarlyExitIsReportedWithItsLog(t *testing.T) {
	process, err := StartProcess(exec.Command("sh", "-c", "echo invalid flag; exit 3"), filepath.Join(t.TempDir(), logFileName))
	if err != nil {
		t.Fatal(err)
	}
	err = process.WaitUntilReady(t.Context(), time.Minute, func(context.Context) error { return errors.New("refused") })
	if err == nil || !strings.Contains(err.Error(), "exit status 3") || !strings.Contains(err.Error(), "invalid flag") {
		t.Errorf("error is %v, expected the exit status and the log", err)
	}
}
