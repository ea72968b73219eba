package files

// followAppends precedes a request that can show the end of the file. It lets a reader of a log, as `tail -f` is, see later rows.
func (o *open) followAppends(request *Request) {
	o.node.mu.Lock()
	isOutdated := o.isPinned && o.isSuperseded
	o.node.mu.Unlock()
	if file := getFileHandle(o.handle); isOutdated && file != nil {
		request.Exchange.PrepareToBlock()
		file.FollowAppends()
	}
}
