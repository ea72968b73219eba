package admin

import (
	"testing"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

// newVolumeFixture returns a cluster that has volumes beside the main one.
func newVolumeFixture(t *testing.T, options cluster.Options) *fixture {
	t.Parallel()
	options.NoDelay = true
	return launchFixture(t, options)
}

func (f *fixture) connectToShare(siteIndex int, user, share string) workstation {
	endpoint := f.Description().GetEndpoint(siteIndex)
	endpoint.User, endpoint.Password, endpoint.Share = user, password, share
	client := smbclient.New(endpoint)
	f.t.Cleanup(client.Close)
	return workstation{f.t, client}
}
