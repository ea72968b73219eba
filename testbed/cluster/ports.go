package cluster

import "sitefs/testbed/ports"

// PortAllocator reserves the ports of a cluster's nodes.
type PortAllocator = ports.Allocator
