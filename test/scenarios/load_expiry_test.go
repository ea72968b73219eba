package scenarios

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/server/site"
)

// The store's clock advances with the gateway's, so the daily expiry runs.
func TestExpiredLoadRecordStillMakesACopy(t *testing.T) {
	for age, expected := range map[string]string{
		"696h":   "tree => f (conflict A).txt=v2, f.txt=edit",
		"840h":   "tree => f (conflict A).txt=v2, f.txt=edit",
		"9600h":  "tree => f (conflict A).txt=v2, f.txt=edit",
		"10400h": "tree => f.txt=edit; reports => POSSIBLY_OVERWRITTEN",
	} {
		t.Run(age, func(t *testing.T) { runAfterExpiry(t, age, "B write f.txt edit; "+expected) })
	}
}

// After the expiry, a load counts as the device's first.
func TestLoadRecordLasts30Days(t *testing.T) {
	for age, expected := range map[string]string{"696h": "POSSIBLY_OVERWRITTEN", "840h": ""} {
		t.Run(age, func(t *testing.T) {
			runAfterExpiry(t, age, "B read f.txt; B write f.txt edit; tree => f.txt=edit; reports => "+expected)
		})
	}
}

// runAfterExpiry runs script at age after the device B has loaded a version that a colleague has replaced.
func runAfterExpiry(t *testing.T, age, script string) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A write f.txt v1; sync; B read f.txt; A write f.txt v2; sync; B stop")
		c.gateways[1].adjustConfig = func(config *site.Config) {
			config.VFS.GetStoreTime = func(context.Context) (time.Time, error) { return time.Now().Add(c.parseDuration(age)), nil }
		}
		c.runScript("B clock " + age + "; B start; wait 11m; " + script)
	})
}
