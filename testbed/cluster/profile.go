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
	// StoreRequestBytesPerSecond, unless 0, is the rate of one request's body.
	StoreRequestBytesPerSecond uint64
	// HasPacketLinks selects links with the kernel's own TCP and UDP, loss, jitter and a queue.
	HasPacketLinks bool
	// HasRealisticStore gives the store TLS, a latency tail and an idle timeout.
	HasRealisticStore bool

	// UserCounts, if set, are the sizes of unequal offices, largest first. A job site follows them.
	UserCounts []int

	// SavesPerSecondPerSite and SessionsPerSite are means.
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

// enterpriseUserCounts follow a power law from 1,000 to 5, and total 6,000.
var enterpriseUserCounts = []int{
	1000, 603, 444, 355, 296, 255, 224, 199, 179, 162, 149, 136, 126, 117, 109, 101, 95, 89, 84, 79, 74, 70, 66, 62, 59, 56, 53, 50, 47, 45,
	43, 40, 38, 36, 34, 33, 31, 29, 28, 26, 25, 23, 22, 21, 19, 18, 17, 16, 15, 14, 13, 12, 11, 10, 9, 8, 7, 7, 6, 5,
}

const (
	jobSiteUserCount = 5
	// An office of more users than this has a link of largeOfficeBitsPerSecond.
	largeOfficeUserCount, largeOfficeBitsPerSecond = 300, 2e9
)

// LookupProfile returns the profile called trio, firm, firm-slow, global, wan or enterprise.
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
	case "enterprise":
		profile.UserCounts, profile.SiteCount = enterpriseUserCounts, len(enterpriseUserCounts)+1
		profile.SavesPerSecondPerSite, profile.SessionsPerSite, profile.MeanFileBytes = 5, 100, 8<<10
		profile.HasPacketLinks, profile.HasRealisticStore = true, true
	default:
		return Profile{}, fmt.Errorf("profile is %q, expected trio, firm, firm-slow, global, wan or enterprise", name)
	}
	return profile, nil
}

// applyStoreModel replaces the store's timing with that of the model called s3. An empty name keeps it.
func (p *Profile) applyStoreModel(name string) error {
	switch name {
	case "":
	case "s3":
		p.StoreLatency, p.StoreRequestBytesPerSecond = 50*time.Millisecond, 90e6
	default:
		return fmt.Errorf("store model is %q, expected s3", name)
	}
	return nil
}

// IsJobSite reports whether the site is the last of a profile with unequal offices.
func (p Profile) IsJobSite(siteIndex, siteCount int) bool {
	return len(p.UserCounts) > 0 && siteIndex == siteCount-1
}

// GetUserCount returns the size of a site, or 0 if the offices are equal. With another number of
// offices than the profile has, they are spread over its whole range of sizes.
func (p Profile) GetUserCount(siteIndex, siteCount int) int {
	switch {
	case len(p.UserCounts) == 0:
		return 0
	case p.IsJobSite(siteIndex, siteCount):
		return jobSiteUserCount
	}
	return p.UserCounts[siteIndex*len(p.UserCounts)/(siteCount-1)]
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
		switch {
		case p.LinkBitsPerSecond == 0: // The link has neither delay nor cap.
		case p.IsJobSite(siteIndex, siteCount):
			config.RoundTrip, config.BitsPerSecond, config.UplinkBitsPerSecond = 100*time.Millisecond, 50e6, 10e6
			config.LossRate, config.HasBurstLoss = 0.01, true
		case p.GetUserCount(siteIndex, siteCount) > largeOfficeUserCount:
			config.BitsPerSecond = largeOfficeBitsPerSecond
		}
		config.Jitter = config.RoundTrip / 50
		config.MaxQueueDelay = 50 * time.Millisecond
	}
	return config
}
