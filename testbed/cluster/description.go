package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"sitefs/testbed/link"
	"sitefs/testbed/smbclient"
)

// DescriptionFileName is the file in a cluster's directory that holds its Description.
const DescriptionFileName = "cluster.json"

// Description tells clients how to reach a running cluster. For separate
// machines it is written by hand; fields tagged omitempty are optional.
type Description struct {
	Share    string `json:"share"`
	User     string `json:"user"`
	Password string `json:"password"`
	Sites    []Site `json:"sites"`
	// Profile selects the default load.
	Profile string `json:"profile,omitempty"`
	// StoreAddresses are the stand-in store's S3 addresses, without any link.
	StoreAddresses []string `json:"store_addresses,omitempty"`
	// StoreLatencyMilliseconds is the latency added to each store request.
	StoreLatencyMilliseconds float64  `json:"store_latency_ms,omitempty"`
	Sequencers               []string `json:"sequencers,omitempty"`
	// ControlURL accepts faults. It contains a secret.
	ControlURL string `json:"control_url,omitempty"`
	// HostControlURLs has the ControlURL of each machine that runs nodes.
	HostControlURLs []string `json:"host_control_urls,omitempty"`
}

// Site is one office.
type Site struct {
	Name                  string  `json:"name"`
	SMBAddress            string  `json:"smb_address"`
	AdminAddress          string  `json:"admin_address,omitempty"`
	ConfigFile            string  `json:"config_file,omitempty"`
	RoundTripMilliseconds float64 `json:"round_trip_ms,omitempty"`
	LinkBitsPerSecond     int64   `json:"link_bits_per_second,omitempty"`
	// UplinkBitsPerSecond is set if the site sends at another rate than it receives.
	UplinkBitsPerSecond int64 `json:"uplink_bits_per_second,omitempty"`
	// UserCount, if every site has one, is the site's share of the sessions and of the load.
	UserCount int `json:"user_count,omitempty"`
	// IsJobSite keeps the site out of a load that does not name it.
	IsJobSite bool `json:"is_job_site,omitempty"`
	// WorkerAddress is that of a load worker beside the gateway. Without one, the load makes its own sessions.
	WorkerAddress string `json:"worker_address,omitempty"`
	// LinkCountersURL returns the site's link.Counters.
	LinkCountersURL string `json:"link_counters_url,omitempty"`
	// Members is set for a pair. SMBAddress then leads to the one that serves, and AdminAddress and ConfigFile are the first one's.
	Members []Gateway `json:"members,omitempty"`
}

// Gateway is one gateway process.
type Gateway struct {
	Name         string `json:"name"`
	SMBAddress   string `json:"smb_address"`
	AdminAddress string `json:"admin_address"`
	ConfigFile   string `json:"config_file"`
}

// LinkConfig returns the site's link, or the zero value if it is not described.
func (s Site) LinkConfig() link.Config {
	return link.Config{
		RoundTrip:     time.Duration(s.RoundTripMilliseconds * float64(time.Millisecond)),
		BitsPerSecond: s.LinkBitsPerSecond, UplinkBitsPerSecond: s.UplinkBitsPerSecond,
	}
}

// SelectSites returns the description of the named sites, which then count as equal offices.
// Without names it selects all but the job sites.
func (d Description) SelectSites(names []string) (Description, error) {
	sites := d.Sites
	if len(names) == 0 {
		d.Sites = slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return site.IsJobSite })
		if len(d.Sites) == 0 {
			return Description{}, errors.New("the cluster has only job sites, expected an office")
		}
		return d, nil
	}
	d.Sites = nil
	for position, name := range names {
		index := slices.IndexFunc(sites, func(site Site) bool { return site.Name == name })
		if index < 0 || slices.Index(names, name) != position {
			return Description{}, fmt.Errorf("site %q is unknown or repeated, expected names from %s to %s", name, sites[0].Name, sites[len(sites)-1].Name)
		}
		site := sites[index]
		site.UserCount = 0
		d.Sites = append(d.Sites, site)
	}
	return d, nil
}

// NewClient returns a new workstation at the site with index siteIndex.
func (d Description) NewClient(siteIndex int) *smbclient.Client {
	return smbclient.New(d.GetEndpoint(siteIndex))
}

// GetEndpoint returns the share of the site with index siteIndex.
func (d Description) GetEndpoint(siteIndex int) smbclient.Endpoint {
	return smbclient.Endpoint{Address: d.Sites[siteIndex].SMBAddress, Share: d.Share, User: d.User, Password: d.Password}
}

// ReadDescription reads and validates a cluster.json.
func ReadDescription(path string) (Description, error) {
	var description Description
	if err := readJSONFile(path, &description); err != nil {
		return Description{}, err
	}
	if description.Share == "" || description.User == "" || len(description.Sites) == 0 {
		return Description{}, fmt.Errorf("%s must set share, user and at least one of sites", path)
	}
	for index, site := range description.Sites {
		if site.Name == "" || site.SMBAddress == "" {
			return Description{}, fmt.Errorf("%s: sites[%d] must set name and smb_address", path, index)
		}
	}
	return description, nil
}

func readJSONFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// writeJSONFile replaces path atomically, because scripts poll for these files.
func writeJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
