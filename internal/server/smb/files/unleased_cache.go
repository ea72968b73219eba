package files

import "sitefs/internal/filesystem/vfs"

// Linux gives an open read-only handle to each later reader, with or without leases. So that handle must follow the saves of its
// own machine. Without a lease key, a reader and a writer of one client get a common cache key once both are open.

func (o *open) isUnleasedLinuxHandle() bool {
	return o.isLinux && !o.leaseKey.isSet && o.access&(readDataAccess|writeDataAccess) != 0
}

// joinUnleasedCache gives options, those of the new open o, that key if it needs one. The caller does not hold node.mu.
func (o *open) joinUnleasedCache(options *vfs.DataOptions) {
	if !o.isUnleasedLinuxHandle() || options.CacheKey != [16]byte{} {
		return
	}
	var joiners []vfs.CacheJoiner
	o.node.mu.Lock()
	for _, other := range o.node.opens {
		isCounterpart := (other.access&writeDataAccess != 0) != (o.access&writeDataAccess != 0)
		joiner, isFile := other.handle.(vfs.CacheJoiner)
		if isFile && isCounterpart && other.state == openConnected && other.isUnleasedLinuxHandle() && other.client == o.client && other.stream == o.stream {
			joiners, options.ShareWorkingCopy = append(joiners, joiner), options.ShareWorkingCopy || other.writeRecord != nil
		}
	}
	o.node.mu.Unlock()
	for _, joiner := range joiners {
		clientKey := computeWriterKey(o.client, "")
		options.CacheKey = [16]byte(clientKey[:])
		joiner.JoinCache(options.CacheKey)
	}
}
