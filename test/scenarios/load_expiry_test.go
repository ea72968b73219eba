package scenarios

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/server/site"
)

// The store's clock advances with the gateway's, so the daily expiry runs.
func TestLoadRecordLasts30Days(t *testing.T) {
	for age, expected := range map[string]string{
		"696h": "tree => f (conflict A).txt=v2, f.txt=edit",
		"840h": "tree => f.txt=edit; reports => POSSIBLY_OVERWRITTEN",
	} {
		t.Run(age, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("A write f.txt v1; sync; B read f.txt; A write f.txt v2; sync; B stop")
				c.gateways[1].adjustConfig = func(config *site.Config) {
					config.VFS.GetStoreTime = func(context.Context) (time.Time, error) { return time.Now().Add(c.parseDuration(age)), nil }
				}
				c.runScript("B clock " + age + "; B start; wait 11m; B write f.txt edit; " + expected)
			})
		})
	}
}
