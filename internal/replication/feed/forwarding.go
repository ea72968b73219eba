package feed

// ArePacksForwarded reports whether other sites can get the packs that AnnouncePack offers while they are uploaded.
func (c *Client) ArePacksForwarded() bool {
	return c.isDelegating() && c.config.Relays != nil && c.config.Relays.GetRoute() != nil
}
