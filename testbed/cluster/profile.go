package cluster

import (
	"fmt"
	"time"

	"sitefs/testbed/link"
)

// Profile describes a deployment and its peak load.
type Profile struct {
	Name      string
	SiteCount int
	// RoundTripsMilliseconds is repeated if there are more sites than values.
	RoundTripsMilliseconds []int
	LinkBitsPerSecond      int64
	StoreLatency           time.Duration
	// HasPacketLinks selects links with the kernel's own TCP and UDP, loss, jitter and a queue.
	HasPacketLinks bool
	// HasRealisticStore gives the store TLS, a latency tail and an idle timeout.
	HasRealisticStore bool

	SavesPerSecondPerSite float64
	SessionsPerSite       int
	ReadsPerSave          float64
	// MeanFileBytes applies with all nodes on one machine, FullMeanFileBytes on separate machines.
	MeanFileBytes, FullMeanFileBytes int64
	// HasSizeTail selects log-normal file sizes instead of one size.
	HasSizeTail bool
}

// wanRoundTripsMilliseconds are the sites of the wan profile that one machine can carry.
var wanRoundTripsMilliseconds = []int{20, 40, 80, 130, 250}

// LookupProfile returns the profile called trio, firm, firm-slow, global or wan.
func LookupProfile(name string) (Profile, error) {
	profile := Profile{
		Name: name, SiteCount: 14,
		RoundTripsMilliseconds: []int{10, 20, 20, 30, 40, 40, 60, 70, 80, 100, 120, 150, 200, 250},
		LinkBitsPerSecond:      500e6, StoreLatency: 30 * time.Millisecond,
		SavesPerSecondPerSite: 100.0 / 14, SessionsPerSite: 150, ReadsPerSave: 10,
		MeanFileBytes: 64 << 10, FullMeanFileBytes: 700_000, HasSizeTail: true,
	}
	switch name {
	case "trio":
		profile.SiteCount, profile.RoundTripsMilliseconds, profile.StoreLatency = 3, []int{20, 100, 250}, 0
		profile.SavesPerSecondPerSite, profile.SessionsPerSite, profile.ReadsPerSave = 7, 16, 0
		profile.FullMeanFileBytes, profile.HasSizeTail = profile.MeanFileBytes, false
	case "firm":
	case "firm-slow":
		profile.LinkBitsPerSecond, profile.StoreLatency = 100e6, 100*time.Millisecond
	case "global":
		profile.SiteCount, profile.SavesPerSecondPerSite, profile.MeanFileBytes = 100, 10, 8<<10
	case "wan":
		profile.SiteCount = len(wanRoundTripsMilliseconds)
		profile.MeanFileBytes = profile.FullMeanFileBytes
		profile.HasPacketLinks, profile.HasRealisticStore = true, true
	default:
		return Profile{}, fmt.Errorf("profile is %q, expected trio, firm, firm-slow, global or wan", name)
	}
	return profile, nil
}

// ComputeLinkConfig returns the link of one site. With fewer sites than round
// trips, the sites are spread over the profile's whole range of distances.
func (p Profile) ComputeLinkConfig(siteIndex, siteCount int) link.Config {
	roundTrips := p.RoundTripsMilliseconds
	if p.HasPacketLinks && siteCount <= len(wanRoundTripsMilliseconds) && len(roundTrips) > 1 {
		roundTrips = wanRoundTripsMilliseconds
	}
	index := siteIndex % len(roundTrips)
	if siteCount > 1 && siteCount < len(roundTrips) {
		index = siteIndex * (len(roundTrips) - 1) / (siteCount - 1)
	}
	config := link.Config{RoundTrip: time.Duration(roundTrips[index]) * time.Millisecond, BitsPerSecond: p.LinkBitsPerSecond}
	if p.HasPacketLinks {
		config.HasPackets = true
		config.LossRate = 0.001
		config.Jitter = config.RoundTrip / 50
		config.MaxQueueDelay = 50 * time.Millisecond
	}
	return config
}
