package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestListOutdated(t *testing.T) {
	cutoff := time.Unix(1000, 0)
	recent, silent := cutoff.Add(time.Second), cutoff.Add(-time.Second)
	newDisk := func(site string, version uint32, answerTime time.Time) Disk {
		return Disk{objectstore.ObjectInfo{LastModified: answerTime}, site, &record.Acknowledgement{SupportedFormatVersion: version}}
	}
	for name, test := range map[string]struct {
		disk          Disk
		status        *record.SiteStatus
		expectedCount int
	}{
		"upgraded":                {newDisk("oslo", namespace.FormatVersion, recent), &record.SiteStatus{Site: "oslo"}, 0},
		"upgraded, then offline":  {newDisk("oslo", namespace.FormatVersion, silent), &record.SiteStatus{Site: "oslo"}, 0},
		"previous format":         {newDisk("oslo", namespace.FormatVersion-1, recent), &record.SiteStatus{Site: "oslo"}, 1},
		"old":                     {newDisk("oslo", 0, recent), &record.SiteStatus{Site: "oslo"}, 1},
		"old and offline":         {newDisk("oslo", 0, silent), &record.SiteStatus{Site: "oslo"}, 1},
		"old and without status":  {newDisk("oslo", 0, recent), &record.SiteStatus{Site: "rome"}, 1},
		"old and retired":         {newDisk("oslo", 0, recent), &record.SiteStatus{Site: "oslo", IsRetired: true}, 0},
		"status without a disk":   {newDisk("rome", namespace.FormatVersion, recent), &record.SiteStatus{Site: "oslo"}, 1},
		"second gateway of site":  {newDisk("rome", 0, recent), &record.SiteStatus{Site: "rome"}, 1},
		"replaced disk of a site": {newDisk("rome", 0, silent), &record.SiteStatus{Site: "rome"}, 0},
	} {
		fleet := Fleet{[]Disk{newDisk("rome", namespace.FormatVersion, recent), test.disk}, []*record.SiteStatus{test.status}, cutoff}
		require.Len(t, fleet.ListOutdated(), test.expectedCount, name)
	}
}
