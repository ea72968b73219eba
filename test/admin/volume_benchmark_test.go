package admin

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
	"sitefs/testbed/link"
	"sitefs/testbed/scale"
	"sitefs/testbed/workload"
)

// Run these with -benchtime 1x. Those with packet links need root and a network namespace of their own.

// listSmallVolumes returns volumes in the main bucket, each with two sequencers.
func listSmallVolumes(volumeCount int) (volumes []cluster.VolumeOptions) {
	for index := range volumeCount {
		volumes = append(volumes, cluster.VolumeOptions{Name: fmt.Sprint("project", index), UsesMainBucket: true, SequencerCount: 2})
	}
	return volumes
}

// readProcessMetric returns a metric of a site's gateway that has no label.
func (f *fixture) readProcessMetric(siteIndex int, name string) float64 {
	_, body := f.sendRequest(siteIndex, "GET /metrics", "", "Authorization", "Bearer "+f.readToken(siteIndex, api.MetricsTokenFileName))
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(body)
	require.NotNil(f.t, match, name)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(f.t, err)
	return value
}

// BenchmarkIdleVolumes measures a gateway for a minute, after 200 files of 64 KiB have been saved in each of its volumes.
func BenchmarkIdleVolumes(b *testing.B) {
	for _, volumeCount := range []int{1, 16} {
		b.Run(fmt.Sprint(volumeCount), func(b *testing.B) {
			const duration = time.Minute
			volumes := listSmallVolumes(volumeCount - 1)
			f := launchFixture(b, cluster.Options{NoDelay: true, SiteCount: 1, Volumes: volumes})
			for _, volume := range append(volumes, cluster.VolumeOptions{Name: cluster.ShareName}) {
				alice := f.connectToShare(0, "alice", volume.Name)
				for index := range 200 {
					alice.save(fmt.Sprint("d/", index), generateContent(64<<10))
				}
			}
			time.Sleep(duration / 2)
			startSeconds, meter := f.readProcessMetric(0, "process_cpu_seconds_total"), workload.StartUsageMeter(b.Context(), f.Description())
			time.Sleep(duration)
			usage := meter.Finish(b.Context())
			b.ReportMetric(100*(f.readProcessMetric(0, "process_cpu_seconds_total")-startSeconds)/duration.Seconds(), "core-percent")
			b.ReportMetric(f.readProcessMetric(0, "process_resident_memory_bytes")/(1<<20), "resident-MiB")
			for _, requestType := range []string{"get", "put", "list"} {
				b.ReportMetric(float64(usage.CountStoreRequests(requestType))/usage.Seconds, requestType+"s/s")
			}
		})
	}
}

// measureSmallSaves runs a checked load of 64 KiB files at two sites, and reports its save-to-open times.
func measureSmallSaves(b *testing.B, description cluster.Description, duration time.Duration, savesPerSecond float64, name string) error {
	options := workload.NewOptions(cluster.Profile{SessionsPerSite: 8, MeanFileBytes: 64 << 10}, len(description.Sites))
	options.Duration, options.SavesPerSecond = duration, savesPerSecond
	report, err := workload.Run(b.Context(), description, options)
	if err != nil {
		return err
	}
	summary := report.Latencies[workload.MetricSaveToOpen]
	b.Logf("%s: %+v", name, summary)
	b.ReportMetric(summary.P99, name+"-p99-ms")
	return report.Err()
}

// BenchmarkRegionalVolume has two offices that are 250 ms from the firm's bucket and 30 ms from a regional one, and save in both.
func BenchmarkRegionalVolume(b *testing.B) {
	const regionalRoundTrip, duration = 30 * time.Millisecond, 130 * time.Second
	f := launchFixture(b, cluster.Options{
		Profile: "wan", SiteCount: 2, AdjustLink: func(config *link.Config) { config.RoundTrip, config.Jitter = 250*time.Millisecond, 5*time.Millisecond },
		Volumes: []cluster.VolumeOptions{{Name: "regional", RoundTrip: regionalRoundTrip, SequencerCount: 2}},
	})
	regional := f.Description()
	regional.Share, regional.Sites = "regional", slices.Clone(regional.Sites)
	for index := range regional.Sites {
		regional.Sites[index].RoundTripMilliseconds = float64(regionalRoundTrip.Milliseconds())
	}
	var loads errgroup.Group
	loads.Go(func() error { return measureSmallSaves(b, regional, duration, 25, "regional") })
	loads.Go(func() error { return measureSmallSaves(b, f.Description(), duration, 5, "firm") })
	require.NoError(b, loads.Wait())
}

// BenchmarkBusyVolume compares a volume alone with the same beside 15 idle ones.
func BenchmarkBusyVolume(b *testing.B) {
	for _, volumeCount := range []int{1, 16} {
		b.Run(fmt.Sprint(volumeCount), func(b *testing.B) {
			f := launchFixture(b, cluster.Options{Profile: "firm", SiteCount: 2, Volumes: listSmallVolumes(volumeCount - 1)})
			require.NoError(b, measureSmallSaves(b, f.Description(), 40*time.Second, 25, "busy"))
		})
	}
}

// BenchmarkBacklogInOtherVolume measures small saves while a backlog fills the link, of 50 Mbit/s and 80 ms, in their own volume or in another.
func BenchmarkBacklogInOtherVolume(b *testing.B) {
	for volume, share := range map[string]string{"main": cluster.ShareName, "project0": "project0"} {
		b.Run(volume, func(b *testing.B) {
			f := launchFixture(b, cluster.Options{
				Profile: "wan", SiteCount: 2, Volumes: listSmallVolumes(1),
				AdjustLink: func(config *link.Config) {
					config.RoundTrip, config.Jitter, config.BitsPerSecond = 80*time.Millisecond, time.Millisecond, 50e6
				},
			})
			for index := range 8 {
				f.connectToShare(0, "alice", share).save(fmt.Sprint("backlog/", index), generateContent(48<<20))
			}
			require.NoError(b, measureSmallSaves(b, f.Description(), 30*time.Second, 15, "small"))
			require.Positive(b, query[api.Transfers](f, 0, "transfers", "--volume", volume).PendingBytes)
		})
	}
}

// BenchmarkJobSiteJoin times a job site from its start with an empty disk until it has read an office's file, and the office has read its save.
func BenchmarkJobSiteJoin(b *testing.B) {
	for _, fileCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			populate := func(ctx context.Context, store cluster.StoreAccess) error {
				options := scale.PopulateOptions{Store: store, Directory: filepath.Join(b.TempDir(), "index"), FileCount: fileCount, Logger: slog.New(slog.DiscardHandler)}
				_, err := scale.PopulateVolume(ctx, options)
				return err
			}
			f := launchFixture(b, cluster.Options{
				Profile: "enterprise", SiteCount: 2, SitesWithoutMainVolume: []int{1},
				Volumes: []cluster.VolumeOptions{{Name: "airport", SequencerCount: 2, Prepare: populate}},
			})
			f.Apply(cluster.Kill, "site02")
			office, jobSite, plan, photo := f.connectToShare(0, "alice", "airport"), f.connectToShare(1, "mallory", "airport"), generateContent(5<<20), generateContent(1<<20)
			office.save("plan", plan)
			startTime := time.Now()
			f.Apply(cluster.EmptyDisk, "site02")
			b.ReportMetric(time.Since(startTime).Seconds(), "ready-s")
			jobSite.waitForContent("plan", plan)
			jobSite.save("photo", photo)
			office.waitForContent("photo", photo)
			b.ReportMetric(time.Since(startTime).Seconds(), "exchanged-s")
		})
	}
}
