package cluster

import (
	"context"
	"errors"
	"os"
	"regexp"

	"sitefs/testbed/store"
)

// ApplyFault accepts these in place of the name of the node that has the role at that moment.
const (
	StoreLeader     = "store-leader"
	ActiveSequencer = "active-sequencer"
)

var activationPattern = regexp.MustCompile(`msg="using a sequencer".* sequencer=(\d+)`)

// resolveRole returns the name of the node that has the role name, or name itself if that is no role.
func (c *Cluster) resolveRole(ctx context.Context, name string) (string, error) {
	switch name {
	case StoreLeader:
		for _, n := range c.stores {
			var health store.Health
			if !n.hasFault() && FetchJSON(ctx, "http://"+n.address+"/_testbed/health", &health) == nil && health.IsLeader {
				return n.name, nil
			}
		}
		return "", errors.New("the store has no leader")
	case ActiveSequencer:
		log, err := os.ReadFile(c.gateways[0].getPath(logFileName))
		if activations := activationPattern.FindAllSubmatch(log, -1); len(activations) > 0 {
			return "sequencer" + string(activations[len(activations)-1][1]), nil
		}
		return "", errors.Join(errors.New("the first site has logged no use of a sequencer"), err)
	}
	return name, nil
}
