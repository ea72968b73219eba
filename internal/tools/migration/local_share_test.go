package migration

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"sitefs/internal/tools/migration/remote"
)

func TestComparisonFindsExactlyTheUnlistedEntries(t *testing.T) {
	for seed := range uint64(20) {
		random, share := rand.New(rand.NewPCG(seed, 0)), &localShare{sourcePath: t.TempDir()}
		var listing []remote.Entry
		var expectedNames []string
		for index := range 20 {
			name := fmt.Sprint("file", index)
			path := filepath.Join(share.sourcePath, name)
			var status syscall.Stat_t
			if err := os.WriteFile(path, nil, 0o600); err != nil || syscall.Stat(path, &status) != nil {
				t.Fatalf("create %s: %v", path, err)
			}
			switch random.IntN(3) {
			case 0:
				expectedNames = append(expectedNames, name)
			case 1:
				listing = append(listing, remote.Entry{Name: name, FileID: status.Ino})
			default:
				listing = append(listing, remote.Entry{Name: fmt.Sprint("F~", index), FileID: status.Ino})
			}
		}
		local, err := share.readDirectory(&item{parent: &directory{}})
		if err == nil {
			err = share.compareListing(local, listing)
		}
		if err != nil {
			t.Fatal(err)
		}
		if slices.Sort(expectedNames); !slices.Equal(slices.Sorted(maps.Keys(local.hiddenEntries)), expectedNames) {
			t.Errorf("seed %d: hidden entries are %v, expected %v", seed, slices.Sorted(maps.Keys(local.hiddenEntries)), expectedNames)
		}
	}
}

func TestShareOptionsIncludeGlobalDefaults(t *testing.T) {
	const output = "# Global parameters\n[global]\n\thosts allow = 10.\n\tvalid users = @staff\n\n[Files]\n\tpath = /srv/files\n\tvalid users = \n\n[other]\n\tread list = bob\n"
	if limits, expected := parseShareOptions(output, "files").listAccessLimits(), []string{"hosts allow = 10."}; !slices.Equal(limits, expected) {
		t.Errorf("limits are %q, expected %q", limits, expected)
	}
	if options := parseShareOptions(output, "absent"); options != nil {
		t.Errorf("options of an absent share are %v, expected nil", options)
	}
}
