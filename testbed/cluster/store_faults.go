package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"sitefs/testbed/store"
)

// SetStoreFaults replaces the faults of every store node, until that node restarts.
func (c *Cluster) SetStoreFaults(ctx context.Context, faults store.Faults) error {
	body, err := json.Marshal(faults)
	for index := 0; index < len(c.stores) && err == nil; index++ {
		err = sendRequest(ctx, http.MethodPost, "http://"+c.stores[index].address+"/_testbed/faults", bytes.NewReader(body), nil)
	}
	return err
}
