package workload

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/link"
	"sitefs/testbed/store"
)

// Usage is the store and link traffic of a period. It is empty where the
// cluster description names no store addresses or link counters.
type Usage struct {
	Seconds float64 `json:"seconds"`
	// StoreRequests is keyed by request type and key prefix, such as "put .sitefs/feed/".
	StoreRequests map[string]int64 `json:"store_requests"`
	Links         []LinkUsage      `json:"links"`
	// Gaps names the counters that could not be read or were reset by a restart.
	Gaps []string `json:"gaps,omitempty"`
}

// LinkUsage is the traffic of one site. Utilization is the mean fraction of the rate cap.
type LinkUsage struct {
	Site string `json:"site"`
	link.Counters
	SendUtilization    float64 `json:"send_utilization"`
	ReceiveUtilization float64 `json:"receive_utilization"`
}

// CountStoreRequests returns the number of requests whose type starts with requestType.
func (u Usage) CountStoreRequests(requestType string) (count int64) {
	for key, value := range u.StoreRequests {
		if strings.HasPrefix(key, requestType) {
			count += value
		}
	}
	return count
}

// SumLinks returns the bytes of all sites together.
func (u Usage) SumLinks() (total link.Counters) {
	for _, site := range u.Links {
		total.SentBytes += site.SentBytes
		total.ReceivedBytes += site.ReceivedBytes
	}
	return total
}

func (u Usage) writeText(output io.Writer, saveCount float64) {
	if len(u.StoreRequests) > 0 {
		fmt.Fprintf(output, "Store requests per save: %.2f, of which %.2f put\n", float64(u.CountStoreRequests(""))/saveCount, float64(u.CountStoreRequests("put"))/saveCount)
		for _, key := range slices.Sorted(maps.Keys(u.StoreRequests)) {
			fmt.Fprintf(output, "  %7.3f  %s\n", float64(u.StoreRequests[key])/saveCount, key)
		}
	}
	if len(u.Links) > 0 {
		var maxSend, maxReceive float64
		for _, site := range u.Links {
			maxSend, maxReceive = max(maxSend, site.SendUtilization), max(maxReceive, site.ReceiveUtilization)
		}
		total := u.SumLinks()
		fmt.Fprintf(output, "Links per save: %.1f KiB sent, %.1f KiB received; busiest link's mean use: %.1f%% out, %.1f%% in\n",
			float64(total.SentBytes)/saveCount/1024, float64(total.ReceivedBytes)/saveCount/1024, 100*maxSend, 100*maxReceive)
	}
	for _, gap := range u.Gaps {
		fmt.Fprintln(output, "Not counted:", gap)
	}
}

// UsageMeter measures Usage from its start.
type UsageMeter struct {
	description cluster.Description
	start       time.Time
	// Counters are nil where the first fetch failed.
	storeCounts  []map[string]int64
	linkCounters []*link.Counters
}

// StartUsageMeter reads the counters of the store nodes and links.
func StartUsageMeter(ctx context.Context, description cluster.Description) *UsageMeter {
	meter := &UsageMeter{description: description, start: time.Now()}
	for _, address := range description.StoreAddresses {
		meter.storeCounts = append(meter.storeCounts, fetchStoreCounts(ctx, address))
	}
	for _, site := range description.Sites {
		var counters *link.Counters
		if site.LinkCountersURL != "" && cluster.FetchJSON(ctx, site.LinkCountersURL, &counters) != nil {
			counters = nil
		}
		meter.linkCounters = append(meter.linkCounters, counters)
	}
	return meter
}

// Finish returns the usage since the start.
func (m *UsageMeter) Finish(ctx context.Context) Usage {
	end := StartUsageMeter(ctx, m.description)
	elapsed := end.start.Sub(m.start)
	usage := Usage{Seconds: elapsed.Seconds(), StoreRequests: map[string]int64{}}
	for index, address := range m.description.StoreAddresses {
		before, after := m.storeCounts[index], end.storeCounts[index]
		if before == nil || after == nil || slices.ContainsFunc(slices.Collect(maps.Keys(before)), func(key string) bool { return after[key] < before[key] }) {
			usage.Gaps = append(usage.Gaps, "store node "+address)
			continue
		}
		for key, count := range after {
			if count > before[key] {
				usage.StoreRequests[key] += count - before[key]
			}
		}
	}
	for index, site := range m.description.Sites {
		before, after := m.linkCounters[index], end.linkCounters[index]
		if before != nil && after != nil {
			counters := link.Counters{SentBytes: after.SentBytes - before.SentBytes, ReceivedBytes: after.ReceivedBytes - before.ReceivedBytes}
			usage.Links = append(usage.Links, LinkUsage{
				Site: site.Name, Counters: counters,
				SendUtilization:    site.LinkConfig().GetUplink().ComputeTransmitTime(counters.SentBytes).Seconds() / usage.Seconds,
				ReceiveUtilization: site.LinkConfig().ComputeTransmitTime(counters.ReceivedBytes).Seconds() / usage.Seconds,
			})
		} else if site.LinkCountersURL != "" {
			usage.Gaps = append(usage.Gaps, "link of "+site.Name)
		}
	}
	return usage
}

// WaitForIdleLinks returns once all links together carry less than maxBytes in a second, or after timeout.
func WaitForIdleLinks(ctx context.Context, description cluster.Description, maxBytes int64, timeout time.Duration) {
	for start := time.Now(); time.Since(start) < timeout; {
		meter := StartUsageMeter(ctx, description)
		Sleep(ctx, time.Second)
		if total := meter.Finish(ctx).SumLinks(); total.SentBytes+total.ReceivedBytes < maxBytes {
			return
		}
	}
}

func fetchStoreCounts(ctx context.Context, address string) map[string]int64 {
	var response store.Counts
	if cluster.FetchJSON(ctx, "http://"+address+"/_testbed/counts", &response) != nil {
		return nil
	}
	counts := map[string]int64{}
	for _, count := range response.Counts {
		counts[strings.TrimSpace(count.Type+" "+count.Prefix)] = count.RequestCount
	}
	return counts
}
