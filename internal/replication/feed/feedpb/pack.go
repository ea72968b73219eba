package feedpb

// GetSizeBytes returns the size of the pack's chunks as they are stored.
func (p *Pack) GetSizeBytes() (sizeBytes int64) {
	for _, chunk := range p.GetChunks() {
		sizeBytes += chunk.StoredSize
	}
	return sizeBytes
}
