package enrollment

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/replication/fleet"
	"sitefs/internal/storage/objectstore"
)

const (
	requestPrefix   = keyPrefix + "requests/"
	readConcurrency = 16
)

// Request is the JSON object with which a gateway enrolls itself before format version 6.
type Request struct {
	FormatVersion int `json:"format_version"`
	Holder
	PublicKey ed25519.PublicKey `json:"public_key"`
	// Member is the gateway's name in its pair, if it has one.
	Member string `json:"member,omitempty"`
	// HasServers means that its configuration lists a sequencer or relay.
	HasServers bool `json:"has_servers"`
}

// RequestEnrollment completes request with key, and stores it. It retries until ctx ends.
func RequestEnrollment(ctx context.Context, store objectstore.Store, key *Key, request Request) error {
	request.FormatVersion, request.Holder, request.PublicKey = objectFormatVersion, key.Holder, key.getPublicKey()
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return putObject(ctx, store, fmt.Sprintf("%s%s/%x%s", requestPrefix, request.Site, []byte(request.PublicKey), request.Member), body, objectstore.Condition{})
}

// Requests is the requests of some sites.
type Requests []Request

// ListRequests returns the requests of sites. It retries until ctx ends.
func ListRequests(ctx context.Context, store objectstore.Store, sites []string) (requests Requests, err error) {
	var mu sync.Mutex
	err = objectstore.VisitVersions(ctx, platform.System{}, store, requestPrefix, func(keys [][]objectstore.ObjectInfo) error {
		keys = slices.DeleteFunc(keys, func(versions []objectstore.ObjectInfo) bool { return versions[0].IsDeleteMarker })
		return platform.ForEach(ctx, platform.System{}, len(keys), readConcurrency, func(ctx context.Context, index int) error {
			return readObject(ctx, store, keys[index][0], func(body []byte) error {
				var request Request
				err := json.Unmarshal(body, &request)
				mu.Lock()
				defer mu.Unlock()
				if slices.Contains(sites, request.Site) {
					requests = append(requests, request)
				}
				return err
			})
		})
	})
	return requests, err
}

// ListMissing describes the gateways of sites that have made no request.
func (r Requests) ListMissing(sites []string) (missing []string) {
	for _, site := range sites {
		hasRequest := map[string]bool{}
		for _, request := range r {
			if request.Site == site {
				hasRequest[request.Member] = true
			}
		}
		if len(hasRequest) == 0 {
			missing = append(missing, fmt.Sprintf("site %q has not enrolled its key", site))
		} else if len(hasRequest) == 1 && !hasRequest[""] {
			missing = append(missing, fmt.Sprintf("only one member of the pair of site %q has enrolled its key", site))
		}
	}
	return missing
}

// Admit enrolls the keys of r, except those of retired sites, as the last ones without an administrator's signature.
// From then on the shared secret admits nobody. It does nothing if keys are required already.
func (r Requests) Admit(ctx context.Context, store objectstore.Store) error {
	keys := make([]upgradedKey, len(r))
	err := platform.ForEach(ctx, platform.System{}, len(r), readConcurrency, func(ctx context.Context, index int) error {
		isRetired, err := fleet.IsRetired(ctx, platform.System{}, store, r[index].Site)
		if !isRetired {
			keys[index] = upgradedKey{r[index].Holder, r[index].PublicKey}
		}
		return err
	})
	if err != nil {
		return err
	}
	return createUpgradedKeyList(ctx, store, slices.DeleteFunc(keys, func(key upgradedKey) bool { return key.Site == "" }))
}
